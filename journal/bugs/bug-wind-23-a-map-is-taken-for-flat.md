# wind-23: a map is taken for flat

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_field_audit.py`, `test_a_map_that_no_grid_mapping_names`
- Found by: an independent test (wind)

**How it showed.** Eastward winds were traced along a map's x, 17 degrees off.

**Cause.** Only CF's `grid_mapping` showed a map.

**Fix.** Any attribute with a PROJ string, WKT or an EPSG code vetoes a flat grid. It does not decide, since that would silently change the units of seeds.

**Cost.** Such files need `projection`, which may be "ignore".
