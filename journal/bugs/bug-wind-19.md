# wind-19: WRF's lowest levels may be cut away

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-19-wrf-lowest-levels-cut-away.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** WRF's lowest four layers were cut away, and HGT is not in the file. The lowest half level, at 2,000 m, is taken for the ground, and a sinking particle
is held there. docs/on-trust.md says that this cannot be noticed, but ZNW, which is read anyway, begins at 0.6 and not at 1.

Promises: P103, P187, P93.

**Cause.** src/dataset/heights.cpp, stack_levels() makes the lowest half level the ground. cf/stagger.cpp, have_the_same_layers() compares ZNW only with ZNU.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
