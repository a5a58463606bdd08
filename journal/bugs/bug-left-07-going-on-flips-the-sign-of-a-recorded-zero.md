# left-07: going on flips the sign of a recorded zero

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_types.py`, `test_going_on_records_the_zero_of_one_run` and `test_or_if_that_sign_would_be_recorded`
- Found by: a test of what the fix of [rest-04](bug-rest-04-going-on-flips-the-sign-of-a-zero.md) leaves

**How it showed.** A Python step set a keyword to `max(0, ...)`, and recorded its negation. One run recorded 0.0, and a job that went on recorded -0.0, against P73 and P87. The two compare equal, but their bits differ.

**Cause.** A record does not tell the int 0 from the float. Going on fails only if the sign can reach `atan2`, `copysign` or a divisor.

**Fix.** That of [rest-04](bug-rest-04-going-on-flips-the-sign-of-a-zero.md). This case now gives the bits of one run.
