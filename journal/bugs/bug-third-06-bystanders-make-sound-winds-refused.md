# third-06: unused variables, comments and vertical datums can cause a refusal

- Class: other promise
- State: fixed
- Test: `tests/system/test_harmless_signs.py`
- Found by: an independent test (third)

**How it showed.** Sound winds that 0.11.0 traced are refused for what has no bearing on them. For the latitude, the line that is advised would swap the axes.

Promises: P52, P207.

**Cause.** src/dataset/zarr/zarr.cpp, check_unknown(), goes by the name alone. src/dataset/cf/roles.cpp, sign_against(), lets a comment outweigh the
name, units and standard_name. src/dataset/cf/mapping.cpp, refuse_unnamed_map(), takes any EPSG code but 4326 for a map.

**Fix.** An unreadable surface pressure is passed over if no array has levels beside it. Free text does not outweigh units and a name that agree. A code in an attribute named "vertical" is no map.

**Cost.** None known.
