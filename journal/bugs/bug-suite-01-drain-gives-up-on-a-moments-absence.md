# suite-01: `drain` gives up on a moment's absence, and leaves the node draining

- Class: other promise
- State: fixed
- Test: `tests/unit/control/who_stays_test.cpp`
- Found by: CI, in `test_the_member_that_joins_the_other_two_is_not_safe_to_stop`

**How it showed.** With one link cut among three nodes, `drain` exited 1 with "results need two nodes, and 1 would stay: add nodes first". All three were alive, and the node was left draining, though the manual says that this refusal changes nothing. It repeated in one run of five.

**Cause.** The cut cost the coordinator its place just after it had begun the drain. The client asked the successor, which had heard from only one other node so far. `check_who_stays` took that count for a fact, and its refusal was final.

**Fix.** A shortage that absent nodes would make up is not final. The client asks again for up to 12 seconds, and the message names an absent node. A shortage that no return can mend is still refused at once.

**Cost.** If the absent node is really dead, the refusal comes 12 seconds later.
