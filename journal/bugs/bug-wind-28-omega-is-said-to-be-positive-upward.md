# wind-28: omega is said to be positive upward

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_signs_in_conflict.py`, `test_omega_that_is_said_to_be_positive_upward`
- Found by: an independent test (wind)

**How it showed.** A `comment` that said so was ignored.

**Cause.** Only the long_name was read.

**Fix.** All descriptions are.

**Cost.** Such files need `w_positive`.
