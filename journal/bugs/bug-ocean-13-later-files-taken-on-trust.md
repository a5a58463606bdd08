# ocean-13: what a mesh's first file says is applied to all

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_later_files_are_held_to_the_first`
- Found by: the independent review of meshes in 0.4.0

**How it showed.** Winds along the grid in the first file and eastward in the rest gave 716 km of error. CROCO's files of another region gave 23 km.

**Cause.** The winds' direction, the mesh's arrays and the mask were read from the first file alone.

**Fix.** Files whose winds say that they point another way are refused, unless `wind_along` overrules them all. Each file is held to the first in the
arrays from which the mesh was made, by samples, and in all of `mask_rho`. ROMS's own `lon_rho` is held to a mesh from another file.

**Cost.** `submit` opens each file a second time if its mesh or mask is in the wind's files, and is not the wind's own coordinates. It was not
measured.

**Review.** An independent review tried later files of another region, with longitudes in another range, without their grid, and without
`standard_name`s. Each was refused or kept its bits, as it should.
