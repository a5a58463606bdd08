# ocean-18: a very large mesh crashes the command

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_axes_that_make_too_large_a_mesh_are_refused`
- Found by: the independent review of meshes in 0.4.0

**How it showed.** `describe` crashed on 1-D `lon_rho`, `lon_psi` or SGRID centres of 6,000 by 6,000.

**Cause.** Too large a sheet came back empty, and was then indexed.

**Fix.** It is refused where the axes are read.

**Cost.** None.
