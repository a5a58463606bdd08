# usher-05: `drain` is refused, and the node drains all the same

- Class: other promise
- State: fixed
- Test: `tests/unit/control/who_stays_test.cpp`, `ADrainThatWasTakenIsNotRefusedWhenItIsRepeated` and `AForgetThatHasEndedADrainIsNotRefusedWhenItsNodeComesBack`
- Found by: an independent test (usher)

**How it showed.** A node that was to stay fell silent just as `drain` began, and etcd was slow to write. The cut of one machine that runs etcd can do both. `drain` exited 1 with "results need two nodes, and 1 would stay", which by P227 changes nothing. But the node was draining from then on, and nothing told the operator to undo that. The refusal for a job with `copies = 3` did the same.

**Cause.** The client repeats a request that is unanswered for 1.5 s. `Departures::begin` (src/control/coordinator/departures.cpp) runs `check_who_stays` before it looks whether it has already taken that request, and returns the refusal while the change is being written.

**Fix.** A repetition is recognised first, and is not judged again.
`forget` had the same mistake. If a draining node came back between the request and its repetition, `forget` exited 1 with "is alive", though it had ended the drain. It now exits 0, as it would have a moment earlier: the node was forgotten, and has joined again.

**Cost.** None. A `drain` that times out because etcd does not answer may still have been taken, as any write may.
