# sixth-10: a narrow jet of over 400 m/s may be refused as a marker

- Class: other promise
- State: open
- Test: `tests/bugs/sixth-10-a-fast-jet-is-taken-for-a-marker.py`, expected to fail
- Found by: an independent test (sixth)

**How it showed.** A smooth zonal jet of 480 m/s, some 10 degrees wide, as the thermosphere has them, on a grid of 5 degrees. It is traced if the file's order is
(lat, lon), and refused as an interpolated marker if it is (lon, lat). No key accepts it. 0.11.0 traces both rightly.
values.cpp itself says that the thermosphere's storms reach 1,500 m/s.

Promise: P93. A regression, by the fix of third-04.

**Cause.** src/dataset/audit/values.cpp, is_peak(): any extreme over 400 m/s is an islet, if weather lies within three values on both sides in memory.

**Fix.** None yet. The plan is to mend the function that the cause names.
