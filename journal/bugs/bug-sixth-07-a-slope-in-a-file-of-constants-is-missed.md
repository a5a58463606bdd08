# sixth-07: an upward wind on heights ignores the slope of a ground that is in another file

- Class: wrong answer
- State: open
- Test: `tests/bugs/sixth-07-a-slope-in-a-file-of-constants-is-missed.py`, expected to fail
- Found by: an independent test (sixth)

**How it showed.** client-02 remains if the ground is in a file of its own, as CMIP's, CORDEX's and ICON's are, though the job lists that file and even
reads `orog` from it. So it does if the ground is called HGT or topography_c, which levels.md knows as grounds.
Air that keeps 500 m above a slope ends at 1,364 m.

Promises: P93, P103.

**Cause.** src/dataset/audit/audit.cpp, check_slopes() looks only in the wind's own file and the mesh, and has its own list of names.

**Fix.** None yet. The plan is to have one function say what a height is counted from.
