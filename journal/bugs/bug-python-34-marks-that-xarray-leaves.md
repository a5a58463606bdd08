# python-34: a Dataset's missing values are traced as wind if xarray does not mask them

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_marks_that_xarray_leaves_among_the_values_are_missing`
- Found by: a developer, comparing Datasets with their files; also an independent tester of the clients

**How it showed.** A file's particle ended as `missing_data`. With the file's Dataset it flew off at 1e37 m/s, or at -99 m/s, and ended as
`left_domain`.

**Cause.** xarray knows nothing of netCDF's default fill value, nor of a `missing_value` that is text, is of another type than its variable,
or is given as unpacked. The file that `tw.trace` wrote had NaN as its only mark. Limits given as text were applied to the unpacked values.

**Fix.** `fills.py` works out the stored marks by the program's rules, and writes those that xarray leaves as the variable's
`missing_value`. A variable that has forgotten how it was stored is looked up in its file. A mark that xarray did mask is none, since the
user may have put that number in since. Marks that arithmetic has changed cannot be known.

**Cost.** A changed variable's file is opened once more, for its attributes.
