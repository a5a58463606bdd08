# query-04: a repeated member doubles trajectories

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_typed_selections.py`, `test_masks_and_repeats_select_alike_in_every_method`
- Found by: an independent test (query)

**How it showed.** `job.dataset(member=[1, 1, 1])` had every trajectory three times.

**Cause.** It joined a range for each entry.

**Fix.** Each member counts once.

**Cost.** None.
