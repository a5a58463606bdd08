# field-36: convective rain is counted twice

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_rain_meanings.py::test_convective_rain_counts_once`
- Found by: an independent test of 0.16.0

**How it showed.** With ERA5's total `tp` as `rain` and `cp` as `convective_rain`, showers washed out twice. The files' names and attributes say that the first holds the second, and nothing warned.

**Cause.** `surface_inputs.cpp` checks each input's units and period, but not what it is.

**Fix.** A variable that its name, standard name or description calls all the rain is refused beside a second variable of rain, as is one variable in both places. A word for a part, such as "grid scale", overrules that. The description of the field keeps this in a new field that older versions skip.

**Cost.** A `tp` from which the convective part was taken needs "large-scale" in its `long_name`.
