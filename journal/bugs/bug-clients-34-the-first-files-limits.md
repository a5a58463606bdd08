# clients-34: good values of joined files are made missing by the first file's limits

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_the_good_values_of_a_later_file_with_wider_limits_are_not_made_missing`
- Found by: an independent tester of the clients and readers

**How it showed.** Daily packed files each had their own extremes as `valid_min` and `valid_max`. In their joined Dataset, the strongest currents of later days became land or missing data.

**Cause.** xarray keeps the first file's limits. Since python-35, up to four packed values beyond them were missing if their file was not at hand.

**Fix.** They are missing only if they lie at an end of the packed type, or if no valid value reaches that limit and they lie further from the valid values than those spread. Otherwise the Dataset is refused. A good value that stands so far apart cannot be told from a mark (python-59).

**Cost.** A Dataset with a few invalid values near its limits is refused, if they are only in a later file or its file has gone. Its paths can still be given.
