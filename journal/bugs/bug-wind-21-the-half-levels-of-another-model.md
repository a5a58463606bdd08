# wind-21: the half levels of another model

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_field_audit.py`, `test_half_levels_of_another_model`, `test_gfdls_half_levels_cut_apart_from_its_full_ones`
- Found by: an independent test (wind)

**How it showed.** 60 levels were taken for the top 60 of 137. Likewise, GFDL's `phalf` could be cut three levels off `pfull`.

**Cause.** A table was used if it was long enough.

**Fix.** The job's table is held against `GRIB_NV`, `pv` and the file's own half levels. Full levels must lie between the half levels' labels.

**Cost.** Such jobs are refused.
