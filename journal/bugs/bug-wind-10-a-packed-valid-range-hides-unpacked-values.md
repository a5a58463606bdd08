# wind-10: a packed valid range hides unpacked values

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_judged_values.py`, `test_unpacked_values_go_by_the_unpacked_range`
- Found by: an independent test (wind)

**How it showed.** After xarray or `ncpdq -U`, every value of NOAA's reanalysis was missing. Likewise, after `ncrcat`, the first file's `valid_max` stilled faster currents.

**Cause.** The range was never held against the values.

**Fix.** `unpacked_valid_range` is used where there is one. Otherwise `Packing::vet_range` refuses an ordinary value that a doubtful range would hide.

**Cost.** One more pass over values under a doubtful range. A file that means such a range to mask ordinary values is refused.
