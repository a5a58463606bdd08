# wind-08: WRF's turned winds are turned again

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_signs_in_conflict.py`, `test_wrfs_winds_that_say_that_they_were_turned`
- Found by: an independent test (wind)

**How it showed.** U10 that was described as "earth rotated" was turned by another 17 degrees.

**Cause.** Only a standard_name could contradict a producer.

**Fix.** Descriptions now veto, both ways: also an `eastward_wind` that is called grid-relative. "Zonal" says nothing, as ocean models call their own u so.

**Cost.** Such files need `wind_along`.
