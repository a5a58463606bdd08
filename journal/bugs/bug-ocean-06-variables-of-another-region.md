# ocean-06: on a C-grid, v and the scalars may be of another region

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_each_variable_is_held_to_the_mesh`
- Found by: the independent review of meshes in 0.4.0

**How it showed.** A V file cut one column off gave 3.7 km of error with exit 0. With wide cells, even u passed when the mesh was a row off.

**Cause.** Only u was held to the mesh, and by a distance that mixed a cell's two widths.

**Fix.** Each variable's own longitudes and latitudes are measured in cells along each axis. They must be at the centre, a face or the corner with the
same index, which is how merged files label them. A whole cell's offset is never one of those. An A-grid's own are held to a `mesh` from another file
too.

**Cost.** `submit` reads the coordinates of each variable once. It was not measured.

Currents that have no longitudes of their own may still number their columns and rows. If those of u and v begin further apart than a face and a
centre can, the job is refused (`test_currents_that_were_cut_from_other_columns_are_refused`). Numbers with no units that begin at 0 are not compared.

**Review.** An independent review tried a v from elsewhere in NEMO's, ROMS's and MITgcm's layouts, labels that are mostly blank, and currents with
only numbered columns, which showed that hole.
