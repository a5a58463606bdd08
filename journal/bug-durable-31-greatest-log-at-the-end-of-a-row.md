# durable-31: five members do not come back if the greatest log is linked to only one other

- Class: hang or crash
- State: open
- Test: `tests/faults/test_harmed_members.py::test_five_in_a_row_come_back_though_the_last_alone_has_the_greatest_log`

**How it showed.** Five members were linked only in a row, and the one at its end alone had the greatest log. After a stop of
all there was no quorum, though some way linked every two of them. Nothing is lost. Three members cannot come to this.

**Cause.** etcd copies a log only from a leader, and a leader needs direct links to a majority. The nodes pass their own
messages round a cut, but not etcd's.

**Fix.** None was tried. To start on the next greatest log would lose acknowledged writes if other disks are old. A fix must
carry etcd's own traffic through the nodes.

**Cost.** None.
