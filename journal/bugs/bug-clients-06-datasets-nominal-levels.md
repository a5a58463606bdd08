# clients-06: model levels pass for pressures if the field is a Dataset

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_a_pressure_for_each_point_shows_that_a_datasets_levels_are_nominal`
- Found by: an independent tester of the clients

**How it showed.** A file with nominal levels in hPa, and the true `air_pressure` of each point beside them, was refused. Its Dataset was
traced on the labels.

**Cause.** `tw.trace` leaves out the large variables that nothing reads, and with them the sign that the reader looks for.

**Fix.** It keeps a variable of that standard name.

**Cost.** That variable is written too.
