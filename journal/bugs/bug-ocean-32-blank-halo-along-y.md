# ocean-32: a seam along y with a blank halo stays open

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_seams.py::test_a_seam_along_y_whose_halo_is_blank`
- Found by: an independent tester of the fixes to meshes

**How it showed.** With winds along the grid, particles ended early at a seam along y whose repeated rows had no points. If those rows had points but currents of zero, paths there were wrong.

**Cause.** Repeated rows were kept and trusted, and blank ones were taken for repeats that closed the seam.

**Fix.** A seam along y is treated as one along x: the rows that go round once are kept, and the first follows the last. That takes the place of the fix of ocean-26.

**Cost.** `MeshSource` has a new member, `first_row`. Other bits on a mesh that repeats rows along y.
