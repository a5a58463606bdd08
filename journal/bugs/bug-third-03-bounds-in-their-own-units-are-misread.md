# third-03: bounds of time in their own units are misread

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_harmless_signs.py`
- Found by: an independent test (third)

**How it showed.** xarray gives `time` and `time_bnds` units of their own if `time` has no encoding. The bounds are read in the units of `time`. So monthly means
are refused, as their "step is 31h" (0.11.0 read them), and CAM's means are still traced half a period late.

Promises: P93, P318.

**Cause.** src/dataset/cf/times.cpp, add_means(), ignores the bounds' units, and Series::check() and centre_means() now trust the result.

**Fix.** Bounds are read in their own units, if they then enclose their times.

**Cost.** Results from such files of CAM change. Means whose bounds `coarsen` averaged are still refused, since they look like a series with even losses; the message offers `longest_interval`.
