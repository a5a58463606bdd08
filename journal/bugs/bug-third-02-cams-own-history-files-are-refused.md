# third-02: CAM's history files with a first empty mean, or with an instantaneous scalar, are refused

- Class: other promise
- State: open
- Test: `tests/bugs/third-02-cams-own-history-files-are-refused.py`, expected to fail
- Found by: an independent test (third)

**How it showed.** CAM's history of means begins with a record for step 0, whose bounds are both 0. Once the others are centred, the series is refused for a gap.
A file with a mean wind and an instantaneous scalar is refused for a missing file. 0.11.0 read both.

Promises: P318, P52.

**Cause.** src/dataset/cf/times.cpp, centre_means(), leaves 0, 12, 36 ... hours, and Series::check() takes 12 hours for the step. It also moves each
variable by itself.

**Fix.** None yet. The plan is to allow for both when means are centred.
