# clients-51: an export in a model's calendar cannot be continued once xarray has opened it

- Class: other promise
- State: fixed
- Test: `tests/system/test_python_results.py::test_an_opened_export_in_a_model_calendar_goes_on_though_xarray_dates_its_padding`
- Found by: an independent tester, as a lead

**How it showed.** `continue_from=xarray.open_dataset(export)` was refused with "its job had not finished", if any trajectory was shorter than the longest.

**Cause.** In such a calendar xarray opens the padding of `time` as 1970-01-01, which was taken for the last record.

**Fix.** That date is padding where there is no position.

**Cost.** None.
