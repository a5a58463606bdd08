# python-35: a packed Dataset's invalid values are traced if its file has gone

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_the_limits_of_a_packed_dataset_hold_when_its_file_has_gone`
- Found by: a developer, following a lead of the review of python-04

**How it showed.** Values beyond `valid_range` were traced as wind if the file had been removed, if they came from the second of several
files that were joined, or if any other value beyond the limits had been made by an edit.

**Cause.** Only a file that had every such value could show that they were invalid. Failing that, a packed variable's limits were ignored.

**Fix.** The limits are ignored only on evidence of a change: the variable's whole file lacks those values, or no packed number stands for
one of them, or no value meets the limits. Otherwise up to four distinct values of a variable that still has its packing are missing, and
any other case is refused with the remedy.

**Cost.** A packed Dataset that can be read in two ways is refused. An edit that sets a few values beyond the limits, to numbers that the
packing can hold, makes them missing if the file has gone.
