# wind-12: a reversed grid passes despite `COSALPHA` or `angle`

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-12-reversed-grid-despite-cosalpha-or-angle.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** docs/on-trust.md says that reversed rows and columns cannot be noticed "unless WRF's COSALPHA shows it". With COSALPHA in the file,
U10 and V10 are accepted all the same, and blow backward. So are ROMS's currents, though `angle` contradicts the points by 180°.

Promises: P93, P104.

**Cause.** src/dataset/cf/stagger.cpp, is_turned_round() is called only for a variable on west_east_stag.
src/dataset/mesh/describe.cpp, check_cells() tests only the handedness, and no model's own angle.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
