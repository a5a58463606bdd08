# filer-09: new nodes stand in for those that a move awaits

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_disk_list.py::test_a_move_awaits_the_nodes_that_alone_know_an_end_whoever_else_comes`
- Found by: an independent test of 0.13.0's last fixes, and repeated by another (filer)

**How it showed.** Four nodes were moved without `--data`, with `--nodes 4`. The two that alone knew a done job were late, and two new, empty nodes were added meanwhile. The cluster was then healthy, and `status` exited 2 with "there is no job", against P27 and moving.md. Without the new nodes it cannot tell, and exits 1. The job is back once the late nodes come.

**Cause.** `Coordinator::who_is_awaited()` (src/control/coordinator/coordinator.cpp) compares the number of addresses with `--nodes`, whatever their folders hold. So nodes that are added must be counted in `--nodes` beforehand.

**Fix in 0.14.0.** [The disk list](../the-disk-list.md). Disks are awaited by their ids, so no new one stands in.
