# twentieth-01: CAM's means that were centred by CDO are refused or moved

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_faint_signs.py`, `test_cams_means_keep_their_dates_through_xarray`
- Found by: an independent test (twentieth)

**How it showed.** `cdo daymean -shifttime,-3hour` of six-hourly means, or `monmean -shifttime,-12hour` of daily ones, gives labels at the true middles. Such a file is refused, with `time_coordinate` as a remedy. With `--no_history` it is traced three hours early, and a particle ends 22 km off after a day, against P93. 0.11.0 traced all three rightly, and so did the program before the fix of fifteenth-01.

**Cause.** `shifttime` shifts the bounds too, while the averaging labels each period by the middle of its inputs' labels. `centre_means()` in src/dataset/cf/times.cpp now moves any label that is off its bounds' middle, if the periods abut. It then refuses the file if the history has `shifttime`.

**Fix.** The fix of fifteenth-01 is undone. Shifting before averaging is the usual advice for CAM, so this was the worse bug.
