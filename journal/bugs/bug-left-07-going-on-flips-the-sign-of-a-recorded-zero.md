# left-07: going on flips the sign of a recorded zero

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_keyword_types.py`
- Found by: a test of what the fix of [rest-04](bug-rest-04-going-on-flips-the-sign-of-a-zero.md) leaves

**How it showed.** A Python step set a keyword to `max(0, ...)`, and recorded its negation. One run recorded 0.0, and a job that went on recorded -0.0, against P73 and P87. The two compare equal, but their bits differ.

**Cause.** A record does not tell the int 0 from the float. Going on fails only if the sign can reach `atan2`, `copysign` or a divisor.

**Fixed in 0.14.0.** A keyword [has its declared type between steps](../keywords-have-their-declared-type.md).
