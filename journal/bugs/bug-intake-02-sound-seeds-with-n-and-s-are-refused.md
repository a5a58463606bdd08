# intake-02: sound seeds with a column of N and S are refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_banks_and_coasts_are_no_hemispheres`
- Found by: an independent test (intake)

**How it showed.** Seeds in Europe were refused if a column such as `bank`, `shore`, `coast` or `activo` held N and S, or E and W. 0.11.0 traced them rightly.

Promises: P291, P303.

**Cause.** Since the fix of sixth-02, `gives_hemispheres()` in src/job/unused_columns.cpp takes both letters as proof, wherever the column stands, unless its heading is a listed label.

**Fix.** Both letters decide only under a heading that says nothing, such as `c` or `Field3`, or that hints at a direction or a coordinate. Any other word gives the column its own meaning. The other signs count as before: a place between the degrees, or such a column for each axis.

**Cost.** A single column of hemispheres at the end of a table is ignored under a word that is not known.
