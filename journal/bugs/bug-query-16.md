# query-16: a grid of records ignores their units

- Class: wrong answer
- State: open
- Test: `tests/bugs/query-16-grid-of-records-ignores-units.py`, expected to fail
- Found by: an independent test (query)

**How it showed.** A grid `--from-records` takes whatever was recorded as `z` for the position, though its units say that it is not.

The field has pressure levels in hPa, and the physics records `out("z", p.position[2] * 100, "Pa")`. All particles are
at 500 hPa. The job's own grid has them in the layer from 400 to 600. The same grid from the records labels its layers
hPa too, but bins the numbers in Pa, so it is empty, and the command exits 0. A trajectory export does notice the units.

Promise: P189 (grids of stored records are as defined), P281; docs/queries.md: the position "must have been recorded".

**Cause.** src/job/grid_of_records.cpp with_grid_of_records and placing_columns go by the column's name alone, without the
test of src/export/layout.cpp position_attributes_of.

**Fix.** None yet. The plan is to keep one table of columns' names, and refuse whatever fits twice.
