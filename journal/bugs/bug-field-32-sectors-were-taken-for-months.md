# field-32: sectors were taken for months

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_flux_meanings.py`, `test_records_that_have_only_numbers`
- Found by: an independent test of 0.16.0

**How it showed.** Under `start` and `every`, one month of CEDS released only its first sector: 1/36 of the mass.

**Cause.** Any one dimension beside the axes counted as time.

**Fix.** A dimension without dates must be named as a time, or be as bare as `n` in a variable with no time.
