# client-02: an upward wind is taken for the rate of the height above sloping ground

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_doubtful_winds.py::test_an_upward_wind_on_heights_above_sloping_ground`
- Found by: an independent test (client)

**How it showed.** Air that kept 500 m above a slope ended at 1,364 m.

**Cause.** Nothing held the levels against the ground.

**Fix.** The audit refuses three winds on heights above the ground, if the wind's file or mesh has a ground that varies by over 10 m. GRIB and ring grids are not checked.

**Cost.** Such a job needs `level_heights`, two winds, or `levels = "as labelled"`.
