# wind-15: a sea's depths called `z` point up

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-15-sea-depths-called-z-point-up.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** A sea's file has `z` from 0 to 1000 m, and a bare upward `w`. z is taken for a height, so rising water sinks.
docs/on-trust.md says that this cannot be noticed, and docs/levels.md that z is taken so only if "the wind is no sea current".
These files say that it is one: by the currents' long_name, by a salinity on the same levels, or by the long_name of z itself.

Promises: P93, P320.

**Cause.** src/dataset/cf/levels.cpp, find_direction(): `is_of_sea` hears only the wind's own standard_name, and the word "depth".

**Fix.** None yet. The plan is to gather every sign for each decision, and refuse the file if they conflict.
