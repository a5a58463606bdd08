# filer-09: new nodes stand in for those that a move awaits

- Class: wrong answer
- State: open
- Test: `tests/bugs/filer-09-new-nodes-stand-in-for-those-that-a-move-awaits.py`
- Found by: an independent test of 0.13.0's last fixes, and repeated by another (filer)

**How it showed.** Four nodes were moved without `--data`, with `--nodes 4`. The two that alone knew a done job were late, and two new, empty nodes were added meanwhile. The cluster was then healthy, and `status` exited 2 with "there is no job", against P27 and moving.md. Without the new nodes it cannot tell, and exits 1. The job is back once the late nodes come.

**Cause.** `Coordinator::who_is_awaited()` (src/control/coordinator/coordinator.cpp) compares the number of addresses with `--nodes`, whatever their folders hold. So nodes that are added must be counted in `--nodes` beforehand.

**Why it is open.** It was found after the last fixes of 0.13.0, and none was tried.
