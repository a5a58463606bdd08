# ocean-36: an "unrotated" axis is taken for a rotated one

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_an_unrotated_axis_is_not_rotated`
- Found by: an independent tester of the fixes to meshes

**How it showed.** True axes beside a rotated pole that regridding had left were rotated, with no refusal, if a `long_name` was "unrotated latitude" or "non-rotated longitude".

**Cause.** The names were searched for "rotated".

**Fix.** A name that denies it does not count, so the file is treated as any other with a plain `lon` and `lat`.

**Cost.** None.
