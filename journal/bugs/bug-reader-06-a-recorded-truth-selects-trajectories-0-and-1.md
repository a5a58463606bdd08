# reader-06: a recorded truth selects trajectories 0 and 1

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_typed_selections.py`, `test_doubtful_masks_are_refused`
- Found by: an independent test (reader)

**How it showed.** A recorded truth comes back as 0.0 and 1.0. As `trajectory=`, it gave copies of those two.

**Cause.** A mask was known by its type alone.

**Fix.** Zeros and ones, one for each trajectory, are refused. So are truths as times.

**Cost.** It needs `.astype(bool)`.
