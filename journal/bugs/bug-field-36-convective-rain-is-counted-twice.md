# field-36: convective rain is counted twice

- Class: wrong answer
- State: open
- Test: `tests/bugs/field-36-convective-rain-is-counted-twice.py`
- Found by: an independent test of 0.16.0

**How it showed.** With ERA5's total `tp` as `rain` and `cp` as `convective_rain`, showers washed out twice. The files' names and attributes say that the first holds the second, and nothing warned.

**Cause.** `surface_inputs.cpp` checks each input's units and period, but not what it is.

**Why it is open.** No fix has been tried.
