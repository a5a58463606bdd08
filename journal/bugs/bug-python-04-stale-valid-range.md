# python-04: a Dataset's stale `valid_range` turns good values into missing data

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_limits_that_no_longer_describe_a_datasets_values_are_not_applied`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** After `fillna`, `where`, `astype` or `t - 273.15`, every particle ended at once as `missing_data`. A time with
`valid_min` was refused.

**Cause.** xarray keeps these attributes while it unpacks and changes the values, and they were written with the new values.

**Fix.** They are never written for a decoded variable. Merely dropping them would trace values that are truly missing, so `limits.py` looks
at those beyond them. They become NaN if they are as the source file has them, or are marks such as -999 or 1e20. They are kept if the
limits speak of packed values, or no value meets them. Anything else is refused, with the attribute and the remedy. A packed Dataset now has
the missing values of its file, which 0.4.0 traced as wind.

**Cost.** One more pass over a variable that has such limits, and a read of its file if values in memory lie beyond them; not measured. A
Dataset that no longer knows its file, and has ordinary values on both sides of a limit, is refused, since it can be read in two ways.

**Holes in that fix.** After `rename`, `astype` or `fillna`, values that the file has as missing were traced if it was packed, and refused if
not. An edit of a Dataset that had never been read was taken for the file's. Marks were traced if the limits were stale, and so were those of
a surface pressure that only `formula_terms` names. Now the file is found through any variable or coordinate, and the variable in it by its
limits. Up to four marks count, if they are far from all else. A packed Dataset whose file has gone, or whose invalid values were changed
too, has its limits ignored, as in 0.4.0.

**Review.** An independent review tried lazy, dask, Zarr, renamed, joined and edited Datasets, packed and not, against their files and 0.4.0.
