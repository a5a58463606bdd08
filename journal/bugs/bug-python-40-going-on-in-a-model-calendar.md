# python-40: a padded result in a model calendar cannot be continued

- Class: other promise
- State: fixed
- Test: `tests/system/test_python_results.py::test_a_result_in_a_model_calendar_goes_on_though_it_is_padded`
- Found by: a developer, attacking the fix of python-08

**How it showed.** `continue_from=` a Dataset with cftime's dates raised a `TypeError` if any particle had ended early.

**Cause.** xarray cannot write cftime's dates with NaN among them.

**Fix.** They are turned into seconds first.

**Cost.** None.
