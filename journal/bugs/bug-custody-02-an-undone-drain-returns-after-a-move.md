# custody-02: `drain --undo` is confirmed before any disk has noted it

- Class: other promise
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Safety.TheUndoingOfADrainOutlivesEtcdTheMomentItIsAcknowledged`
- Found by: a developer, following a lead

**How it showed.** Writes to `drained.nodes` failed. `drain --undo` exited 0, and after a move the node was draining again.

**Cause.** The answer waited only for etcd. "Safe to stop" waited for writes that were under way, but not for any to succeed. A node that had not noted a drain did not note its end either.

**Fix.** Each node reports how far its notes are synced. An undoing is confirmed by [the rule for `cancel`](bug-custody-01-a-cancellation-dies-with-etcds-disks.md). "Safe to stop" needs a note on a node that stays. `forget` waits up to 3 s for notes.

**Cost.** One sync and a report later. `drain --undo` exits 1 if too few disks take the note, and is in force all the same. Eight more bytes in each report.
