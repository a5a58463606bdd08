# durable-57: a second machine on one data folder takes part in etcd before it is refused

- Class: lost data
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_a_second_machine_on_a_data_folder_takes_no_part_in_etcd`
- Found by: a developer, following a lead of an independent tester of the fixes to etcd's members

**How it showed.** Two nodes that run etcd were given one `--data` on a shared filesystem. The second was refused (durable-55), but only
after 2 s, in which it answered for its member from the other's folder. A cluster was founded on its word. It was as free to clear that
folder, or to start etcd in it, unless a label already showed it to be another member's. No loss of a write was seen.

**Cause.** The lock against other machines was taken with the store of results, after the member's supervisor had started.

**Fix.** A node takes that lock before it touches anything in the folder, and holds it until it ends.

**Cost.** None.

**Review.** An independent tester found the same on one machine, where the lock was still taken late (`test_nor_does_a_second_node_of_the_same_machine`). It is now tried first there too.
