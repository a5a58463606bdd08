# intake-02: sound seeds with a column of N and S are refused

- Class: other promise
- State: open
- Test: `tests/bugs/intake-02-sound-seeds-with-n-and-s-are-refused.py`, expected to fail
- Found by: an independent test (intake)

**How it showed.** Seeds in Europe were refused if a column such as `bank`, `shore`, `coast` or `activo` held N and S, or E and W. 0.11.0 traced them rightly.

Promises: P291, P303.

**Cause.** Since the fix of sixth-02, `gives_hemispheres()` in src/job/unused_columns.cpp takes both letters as proof, wherever the column stands, unless its heading is a listed label.
