# wind-14: MITgcm's faces may be cut one cell off

- Class: wrong answer
- State: open
- Test: `tests/bugs/wind-14-mitgcm-faces-cut-one-cell-off.py`, expected to fail
- Found by: an independent test (wind)

**How it showed.** MITgcm output, as xmitgcm and ECCO give it, is cut with one more face than centres, but at the wrong end: i from 5, and i_g from 4.
v is then traced one column west of where it is. docs/on-trust.md excuses this only "without coordinates".
Here `i`, `i_g` with its c_grid_axis_shift, and `XC` against `XG` all show it.

Promises: P93, P104.

**Cause.** src/dataset/mesh/describe.cpp, check_same_cut() allows 1.6 cells, and any distance if an index begins at 0.
src/dataset/mesh/agreement.cpp, check_labels() falls back on ROMS's lon_rho, and never on XC.

**Fix.** None yet. The plan is to compare each derived fact of the finished field with its witnesses in the file.
