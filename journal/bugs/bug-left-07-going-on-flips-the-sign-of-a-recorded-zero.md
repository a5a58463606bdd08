# left-07: going on flips the sign of a recorded zero

- Class: wrong answer
- State: open
- Test: `tests/bugs/left-07-going-on-flips-the-sign-of-a-recorded-zero.py`
- Found by: a test of what the fix of [rest-04](bug-rest-04-going-on-flips-the-sign-of-a-zero.md) leaves

**How it showed.** A Python step set a keyword to `max(0, ...)`, and recorded its negation. One run recorded 0.0, and a job that went on recorded -0.0, against P73 and P87. The two compare equal, but their bits differ.

**Cause.** A record does not tell the int 0 from the float. Going on fails only if the sign can reach `atan2`, `copysign` or a divisor.

**Why it is open.** Failing for a recorded zero stopped ordinary physics, and was undone: see [rest-04](bug-rest-04-going-on-flips-the-sign-of-a-zero.md).
