# pages-09: an upward wind is traced on heights above a sloping ground, if the ground is only described in words

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_declared_meanings.py`, `test_any_field_of_heights_may_be_the_ground`
- Found by: a check of the documents against the program

**How it showed.** `on-trust.md` listed this as input that cannot be noticed. But a file whose `topo` has the `long_name` "topography" does not have the bytes of one over level ground. Its upward speed was traced as the rate of the height above the ground, with exit 0.
So it was with "surface elevation", "surface altitude", "surface height", and the `description` "Terrain Height". Under the name `orog` the same ground is refused.

**Cause.** `name_as_ground` knows the ground by lists of standard names, names and three long names.

**Fix.** A `long_name` or `description` now counts if it is wholly one of nine names that can mean nothing else. Any list leaves the next wording, and "surface height" and "surface elevation" are also the sea's.
To refuse every upward speed on such heights unless the ground is shown to be level would refuse sound jobs of 0.11.0. Give the ground the `standard_name` `surface_altitude`, or give `level_heights`.

**Fix in 0.14.0.** Any field in units of length or geopotential may be the ground, unless its standard name denies that. If one varies, and no known ground is level, the upward wind is refused. See [the design](../declared-meanings.md).
