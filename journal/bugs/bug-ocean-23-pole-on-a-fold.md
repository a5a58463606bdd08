# ocean-23: joining a fold turns the wind at a pole that lies on it

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_seams.py::test_a_pole_on_a_fold`
- Found by: a developer, trying to break the fix of ocean-09

**How it showed.** On a tripolar A-grid with a point on the pole, and winds east and north, paths were up to 760 km wrong.

**Cause.** The two halves gave that point different longitudes, each with a wind to match. Joining them gave one copy the other's longitude, and left it its own wind.

**Fix.** As in ocean-22, for a point of a fold that is within a tenth of a cell of a pole.

**Cost.** Other bits in the cells round such a point.
