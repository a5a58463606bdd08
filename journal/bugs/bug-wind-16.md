# wind-16: longitude is taken for latitude, despite `long_name`

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-16-longitude-taken-for-latitude.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** The dimensions are (time, xlon, xlat), as MATLAB and Fortran users often write them. Their coordinates have the units "degrees", and the long_names
"longitude" and "latitude". They are silently swapped. docs/on-trust.md calls such dimensions unmarked, but name and long_name both say which is which.
The same happens if `lon` and `lat` have each other's units, which is a conflict.

Promises: P92, P93.

**Cause.** src/dataset/cf/roles.cpp, Variable::role_of() takes the first sign that it meets, and never a long_name. assign_left_over() then goes by place.

**Fix.** None yet. The plan is to gather every sign for each decision, and refuse the file if they conflict.
