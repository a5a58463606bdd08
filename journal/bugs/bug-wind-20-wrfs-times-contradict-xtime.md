# wind-20: WRF's Times contradict XTIME

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_signs_in_conflict.py`, `test_wrfs_written_dates_against_its_minutes`
- Found by: an independent test (wind)

**How it showed.** After `ncrcat` of two runs, winds were used a day early.

**Cause.** Dates in text were never read.

**Fix.** They must agree with the chosen time.

**Cost.** One more small read of each WRF file. An XTIME that was shifted on purpose needs `time_coordinate`.
