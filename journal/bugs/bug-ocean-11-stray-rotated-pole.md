# ocean-11: true longitudes are rotated by a pole that nothing refers to

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_a_pole_that_regridding_left_behind_rotates_nothing`
- Found by: the independent review of meshes in 0.4.0

**How it showed.** Regridded output that kept its `rotated_pole` was moved from 20-129 E to 76-193 E, with exit 0.

**Cause.** Any mapping in the file overruled what the axes said.

**Fix.** An axis whose `standard_name` is longitude wins over a pole that the wind does not name. If the wind names it, or only the axis's name or
units say that it is true, the job is refused, unless the file has longitudes for each point or `projection = "ignore"` is set. Of two different poles
that nothing names, neither is taken.

**Cost.** Rotated axes that are labelled like true ones need the `standard_name` "grid_longitude".

**Review.** An independent review tried true axes of several names beside a pole, a map or both kinds of mapping. A file whose first mapping is
`latitude_longitude` was refused, though 0.4.0 traced it rightly; it is accepted again.
