# record-02: `drain --undo` is confirmed by a coordinator that was replaced

- Class: wrong answer
- State: fixed
- Test: `tests/sim/stories/cut_off_test.cpp`, `CutOff.ItsWordThatANodeIsServingIsNotTaken`
- Found by: an independent test (record)

**How it showed.** In a partition it printed "is serving", and the node went on draining.

**Cause.** A change that the coordinator's own view already showed was accepted with no write, and the client took an unconfirmed answer.

**Fix.** The coordinator checks with etcd that it still leads. The client takes only a confirmed answer, for that and for "safe to stop".

**Cost.** One read of etcd.
