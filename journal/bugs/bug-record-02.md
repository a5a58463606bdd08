# record-02: a replaced coordinator confirms `drain --undo`, and the node goes on draining

- Class: wrong answer
- State: open
- Test: `tests/bugs/record-02-an-undo-is-confirmed-and-the-node-drains.py`, expected to fail
- Found by: an independent test (record)

**How it showed.** `drain --undo` exits 0 and prints "is serving" on the word of a coordinator that has been replaced. The node goes on draining for good.

Promises: P229 (an address drains until `drain --undo`), P16.

The coordinator's machine is cut off. The others choose a successor, and a node is drained. `drain --undo`, run on the machine that is cut off,
succeeds. After the partition has healed the node is still draining, and takes no work or copies.

**Cause.** `Departures::is_made` (src/control/coordinator/departures.cpp) holds if the coordinator's own view already shows that service, with no
write to etcd. `Desk::try_to_answer` marks the reply as unconfirmed, but `acceptance_in` (src/client/client.cpp) takes it all the same.

**Fix.** None yet. The plan is to accept only a confirmed answer.
