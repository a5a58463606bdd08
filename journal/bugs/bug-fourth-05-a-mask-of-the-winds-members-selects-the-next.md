# fourth-05: a mask made from a wind whose members count from 1 selects the next member

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_typed_selections.py`
- Found by: an independent test (fourth)

**How it showed.** An ensemble's file labels its members 1, 2 and 3 along `member`. A mask that is made from that wind, such as of the members
with the weakest wind, silently selects the next member's trajectories. 0.11.0 selects the right ones.

Promise: docs/queries.md, that `member` takes a mask. A regression.

**Cause.** python/tidewright/selections.py, _labels_of(), takes a coordinate `member` for the job's numbers. Results call those
`ensemble_member`, and count them from 0 whatever the wind's labels are.

**Fix.** Only a result's own coordinates, `trajectory` and `ensemble_member`, hold the job's numbers. A whole mask with any other labels goes by position. It is refused if its members are out of order, or if its index is a shuffle of the trajectories' numbers.
That refusal advised `.values`, which selects the wrong ones from a mask that was sorted. It now says to put the mask back in order. An index of stations' numbers is no longer refused.

**Cost.** A mask of members whose labels are out of order is refused, even if the wind has them so.
