# third-02: CAM's history files with a first empty mean, or with an instantaneous scalar, are refused

- Class: other promise
- State: fixed in part
- Test: `tests/system/test_harmless_signs.py`; the script in `tests/bugs` is expected to fail
- Found by: an independent test (third)

**How it showed.** CAM's history of means begins with a record for step 0, whose bounds are both 0. Once the others are centred, the series is refused for a gap.
A file with a mean wind and an instantaneous scalar is refused for a missing file. 0.11.0 read both.

Promises: P318, P52.

**Cause.** src/dataset/cf/times.cpp, centre_means(), leaves 0, 12, 36 ... hours, and Series::check() takes 12 hours for the step. It also moves each
variable by itself.

**Fix.** An empty first mean no longer sets the step. A mean wind with an instantaneous scalar is still refused, since their times differ and a field has one axis of time.
The message says that, and offers `time_coordinate = "time"`, which gives 0.11.0's result. That result dates the wind half a period late (reader-09), so it cannot be the default.

**Cost.** Such a job needs that line.
