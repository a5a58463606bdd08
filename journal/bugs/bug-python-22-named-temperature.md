# python-22: a Dataset's named temperature is dropped

- Class: other promise
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_dataset_keeps_the_variables_that_its_options_name`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** `temperature="tk"` was refused as missing, for a Dataset that has it.

**Cause.** Large variables are written only if they are needed, and only seven names passed for a temperature.

**Fix.** Whatever an option or another variable names is written, and so is a surface pressure of four dimensions, such as `lnsp`.

**Cost.** None.
