# fourth-05: a mask made from a wind whose members count from 1 selects the next member

- Class: wrong answer
- State: open
- Test: `tests/bugs/fourth-05-a-mask-of-the-winds-members-selects-the-next.py`, expected to fail
- Found by: an independent test (fourth)

**How it showed.** An ensemble's file labels its members 1, 2 and 3 along `member`. A mask that is made from that wind, such as of the members
with the weakest wind, silently selects the next member's trajectories. 0.11.0 selects the right ones.

Promise: docs/queries.md, that `member` takes a mask. A regression.

**Cause.** python/tidewright/selections.py, _labels_of(), takes a coordinate `member` for the job's numbers. Results call those
`ensemble_member`, and count them from 0 whatever the wind's labels are.

**Fix.** None yet. The plan is to align masks only by `ensemble_member`.
