# field-40: a running total was emitted again in each record

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_flux_meanings.py`, `test_a_total_that_may_be_running`
- Found by: an independent test of 0.16.0

**How it showed.** CAMS's accumulated respiration released 4.5 times its mass in a day.

**Cause.** Units without a time decided alone.

**Fix.** Words of accumulation leave doubt. Bounds settle it, or a period in the key `units`, which must be that of the records.
