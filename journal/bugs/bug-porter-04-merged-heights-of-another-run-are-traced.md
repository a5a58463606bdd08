# porter-04: ICON's heights of another run are traced once the files are merged

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_heights_in_doubt.py::test_merged_heights_of_another_run`
- Found by: an independent test (porter)

**How it showed.** ICON's winds had their `z_mc`, and the file of constants was of a run with another top. By their paths they were refused. After `xr.merge` or `cdo merge` a particle ended at 3,829 m and not 5,245 m, against P93 and the cross-checks in docs/wind-files.md. A Dataset can be given only merged.

**Cause.** `check_full_levels()` (src/dataset/audit/audit.cpp) returns at once if the half levels are in the wind's own file.

**Fix.** The check is made there too, since one file is no proof of one run.

**Cost.** `submit` reads three more planes of such a file.
