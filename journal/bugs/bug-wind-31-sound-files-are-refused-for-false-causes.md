# wind-31: sound files are refused for false causes

- Class: other promise
- State: fixed
- Test: `tests/system/test_field_audit.py`, `test_sound_files_are_not_refused_for_false_causes`
- Found by: an independent test (wind)

**How it showed.** Joined times had "missing values", a rotated grid across 0 was "mirrored", and a transposed wrfout "moved". The fourth case, GRIB's maxima, belongs to the GRIB reader.

**Cause.** An axis was held to its first part's valid range. Only an axis's ends gave its direction. Time was taken to come first.

**Fix.** Only a marker outside an axis's range is missing. Degrees are unwrapped. A mesh's array is read by the names of its dimensions.

**Cost.** A job has one more optional member, written only for such an array.
