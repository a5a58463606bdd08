# ocean-03: particles are rounded into the sea floor

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_coasts.py::test_sliding_along_the_sea_floor`
- Found by: the independent review of meshes in 0.4.0

**How it showed.** With w dt / dz over 0.5, particles went 4 to 8 km instead of 86.4, and ended at the floor's z. In cells of half a metre they stuck
on coasts too.

**Cause.** Nothing kept z inside its layer, and the floor itself belongs to the rock. A billionth of a very small cell is less than a longitude can
tell.

**Fix.** The walk of ocean-01 covers z, which never comes to rest on a closed face from either side, nor passes a closed top or bottom of the grid.
The margin of x and y grows where the cell's coordinates need it.

**Cost.** That of ocean-01. Bits change in cells under about 100 m on a sphere, for steps that end within the margin.

With `top_and_bottom = "reflect"`, a step through an open surface was mirrored into the floor of a shallow column. The mirror image now stops at the
first closed face (`test_an_open_surface_mirrors_no_particle_into_the_sea_floor`).

**Review.** An independent review tried random floors near poles and folds, and the three schemes with a surface that reflects, which showed that
hole.
