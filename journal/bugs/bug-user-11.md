# user-11: a `count` alone is refused on curvilinear grids for a false cause

- Class: other promise
- State: open
- Test: `tests/bugs/user-11-a-count-alone-is-refused-on-curvilinear-grids.py`, expected to fail
- Found by: an independent test (user)

**How it showed.** docs/job-file.md says that `region` is "the whole grid by default", and the README's example gives only a count.
On a regional grid that is turned or projected, as ROMS's, NEMO's and a polar map's are, that job is refused:
"region: (...) is outside the grid, in none of its cells". The user gave no region, and no region can fill such a grid.

Promises: P85, P104, P52.

**Cause.** src/job/seeds.cpp takes the grid's bounding box for the default, and src/job/places.cpp, check_on_grid(), judges it as if the user had given it.

**Fix.** None yet. The plan is to name the true cause, and correct the page.
