# custody-03: a job that is beyond repair holds up every drain

- Class: other promise
- State: fixed
- Test: `tests/unit/control/vanished_files_test.cpp`, `VanishedFiles.OfOtherNodesHoldUpNoDrain`
- Found by: a developer, as the cost of a fix

**How it showed.** Every copy of 18 chunks was damaged, and the wind was gone. `drain` gave up at its timeout, though all that its node held was safe elsewhere.

**Cause.** No node could tell whether it had files out of sight, so all were taken to.

**Fix.** That of [tail-01](bug-tail-01-a-restart-forgets-files-that-are-out-of-sight.md). The same drain now ends in a second. A node still waits if it holds one of two runs' legs and nothing tells which is true; that was found by reading.

**Cost.** See there.
