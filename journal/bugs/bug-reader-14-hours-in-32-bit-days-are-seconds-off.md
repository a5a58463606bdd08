# reader-14: hours in 32-bit days are seconds off

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_signs_in_conflict.py`, `test_hours_that_were_rounded_to_days_of_32_bits`
- Found by: an independent test (reader)

**How it showed.** 01:00 was taken for 00:59:59.

**Cause.** Rounding was undone only to the second.

**Fix.** A whole minute, five minutes or hour is taken if it gives the very same float.

**Cost.** Results from such files change slightly.
