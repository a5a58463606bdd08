# user-10: sound seed times are refused in Python

- Class: other promise
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_a_run_starts_with_the_seed_that_leaves_first`
- Found by: an independent test (user)

**How it showed.** Back trajectories to an `end` started at the earliest seed, and 9:00 came after 12:00.

**Cause.** Python ordered the unparsed times, and knew a backward run only by a negative duration.

**Fix.** It asks the program's reader for their order, and compares them with `end`.

**Cost.** One more short call of the program.
