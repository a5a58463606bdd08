# third-01: a stale `nodata` makes packed winds missing

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_harmless_signs.py`
- Found by: an independent test (third)

**How it showed.** A wind with `nodata` or `fill_value` = -9999.0 is packed by xarray, which keeps that attribute and adds its own _FillValue. No value is missing,
but particles end as missing_data wherever a true wind is stored as the code -9999. 0.11.0 traced them rightly, and xarray and netCDF4 mask nothing.

Promise: P93.

**Cause.** src/dataset/cf/packing.cpp, names_of_marks() and read_missing(), take the other spellings for packed codes, whatever their type.

**Fix.** On packed integers with a `_FillValue`, another spelling counts only in the array's own type.

**Cost.** None known.
