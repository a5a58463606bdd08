# clients-25: missing data of which xarray leaves no sign is taken for data

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_on_trust_a_mark_that_arithmetic_has_changed_equals_that_number_put_there_on_purpose`
- Found by: a developer, going through the limits of python-34, python-50 and clients-07

**Closed.** Going on checks which of an export's variables had no NaN ([why](../weights-and-carried-values.md)). A Dataset whose mark was changed, or whose store's fill value is forgotten, equals a sound one, and is taken on trust ([why](../the-wind-and-datasets.md)). What follows describes 0.8.0.

**How it showed.** A fill value that xarray had not masked was wind after `u * 0.9`. A scalar's fill value of Zarr 3 was read as -500 after `where`. An export that xarray had saved again as Zarr lost a chunk of `mass`, and particles went on from it with NaN.

**Cause.** xarray forgets how changed values were stored, and leaves out chunks that are all NaN. Sound data can be the same in every respect.

**Fix.** None is possible without refusing that. python-63 refuses a scalar with one of the usual fill values, but -500 may be a depth and 9999 a height. Nor does -9999 stand out in a scalar whose good values run from -1e15 to 6e15. A packed wind's mark lies next to its least value, so after arithmetic it is a wind like any other, and the file cannot tell whether the user has filled its holes since. A variable that is NaN for every particle, such as the time of an event that has not come, leaves the same store as a lost chunk. Mask fill values first, or give the files' paths. Go on from the export itself.

**Cost.** None.
