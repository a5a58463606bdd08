# wind-31: four kinds of sound file are refused for a false cause

- Class: other promise
- State: open
- Test: `tests/bugs/wind-31-sound-files-refused-for-a-false-cause.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** Sound files are refused, and the message names a cause that is not there. No wrong answer is given.
- Times that were joined, under the first file's valid_min and valid_max, as CMEMS writes them: "has missing values; write the file again".
  (src/dataset/cf/variable.cpp, values_of(), which already excuses longitudes.)
- A rotated grid whose rlon runs 340 to 359.5, then 0 to 20: "its grid is mirrored". (src/dataset/mesh/describe.cpp, check_cells() compares the ends of the axis.)
- A wrfout whose dimensions were transposed: "its grid moves ... as a moving nest's does". (src/dataset/mesh/files.cpp, read_into() takes the first dimension for time.)
- GRIB with the 10 m wind and its hourly maximum, as HRRR has: "has level 10 ... twice; keep one forecast". (src/dataset/grib/grib.cpp groups without the statistic.)

Promises: P91, P92 ("They may come in any order"), P52, P207.
A case passes if it is read rightly, or refused without the false cause.

**Cause.** The functions named above.

**Fix.** None yet. The plan is to read these files, or name the true cause.
