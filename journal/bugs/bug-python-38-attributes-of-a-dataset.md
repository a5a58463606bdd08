# python-38: a Dataset with an attribute such as `None` cannot be traced

- Class: other promise
- State: fixed
- Test: `tests/system/test_datasets.py::test_attributes_that_no_file_can_hold_do_no_harm`
- Found by: a developer, comparing Datasets with their files

**How it showed.** `tw.trace` raised the netCDF library's `TypeError`.

**Cause.** Attributes that no file can hold were made text for variables, but not for the Dataset itself.

**Fix.** Its own are too.

**Cost.** None.
