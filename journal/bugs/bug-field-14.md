# field-14: axes named unlike their dimensions are not found

- Class: other promise
- State: open
- Test: `tests/bugs/field-14-axes-named-unlike-their-dimensions.py`, expected to fail
- Found by: an independent test (field)

**How it showed.** lon(longitude) and lat(latitude), with CF's units, are not found unless the wind's `coordinates` names them.

With the key `coordinates` the plain grid is called curvilinear, and needs `staggering` and `wind_along` as well.

**Cause.** Not yet traced in the code.

**Fix.** None yet. The plan is to read these files, or name the true cause.
