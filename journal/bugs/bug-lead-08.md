# lead-08: after etcd goes back to old disks, a done job is read as prefixes

- Class: wrong answer
- State: open
- Test: `tests/bugs/lead-08-done-is-taken-back-beside-living-witnesses.py`, expected to fail
- Found by: an independent test (lead)

**How it showed.** Row durable-69. A done job is `running` again, and `read` gives prefixes with exit 0, though nodes that saw it end never stopped.

The three machines of etcd go back to a snapshot, while the other nodes that hold the job are away. The record calls this impossible to
mend, since no sign of the end is left. Here some nodes ran throughout, were told that the job was done, and saw etcd go back. They drop
what they knew. In the control one node that holds the job stays too. A read that is whole, or fails, passes.

Promises: P29 (a read of a job that has been done is whole, or fails), P30, P46, P146, P144 (an etcd that goes back in time).

**Cause.** only Deeds::keepers (src/control/coordinator/deeds.cpp) write a job's end down, while every node notes a deletion. The others have
it only in their Bulletin (src/control/bulletin.cpp), where Bulletin::apply lets any later state replace `done`.

**Fix.** None yet. The plan is to answer "cannot tell" unless etcd, or every node that could know, has spoken.
