# reader-11: seeds' degrees and level numbers become metres and pascals

- Class: wrong answer
- State: open
- Test: `tests/bugs/reader-11-seeds-degrees-and-level-numbers-become-metres-and-pascals.py`, expected to fail
- Found by: an independent test (reader)

**How it showed.** Seeds are taken in the axes' units though their names say otherwise.
In Python, lon=5, lat=50 on a wind file with flat axes in metres starts 5 m and 50 m from the origin. A seed file with those headings is refused.
On ERA5's model levels, whose own axis is called `level` and runs from 1 to 137, a seed's `level` of 100 starts at 100 Pa.

Promises: P70, P85, P303. The first is known-23, which docs/python.md states, and docs/levels.md says that z is in Pa.

**Cause.** python/tidewright/seeds.py, columns_of(), renames lon and lat before the program sees them. src/job/seed_columns.cpp, suits(), takes
`level` for z on hybrid levels.

**Fix.** None yet. The plan is to mend the function that the cause names.
