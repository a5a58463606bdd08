# python-04: a Dataset's stale `valid_range` turns good values into missing data

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_limits_that_no_longer_describe_a_datasets_values_are_not_applied`

**How it showed.** After `fillna`, `where`, `astype` or `t - 273.15`, every particle ended at once as `missing_data`. A time with
`valid_min` was refused.

**Cause.** xarray keeps these attributes while it unpacks and changes the values, and they were written with the new values.

**Fix.** They are never written for a decoded variable. Merely dropping them would trace values that are truly missing, so `limits.py` looks
at those beyond them. They become NaN if they are as the source file has them, or are marks such as -999 or 1e20. They are kept if the
limits speak of packed values, or no value meets them. Anything else is refused, with the attribute and the remedy. A packed Dataset now has
the missing values of its file, which 0.4.0 traced as wind.

**Cost.** One more pass over a variable that has such limits, and a read of its file if values in memory lie beyond them; not measured. A
Dataset that no longer knows its file, and has ordinary values on both sides of a limit, is refused, since it can be read in two ways.
