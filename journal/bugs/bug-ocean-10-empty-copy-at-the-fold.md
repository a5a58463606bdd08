# ocean-10: an empty copy in the fold's row is a wall

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_an_empty_copy_at_the_fold`
- Found by: the independent review of meshes in 0.4.0

**How it showed.** Where the repeated half of the fold's row had fill values, particles were held up by as much as 420 km, or ended as `missing_data`
on an A-grid.

**Cause.** Both copies were read as they came.

**Fix.** A brick at the fold also fetches the other copy of that row, and takes it wherever its own value is missing or zero, with the sign turned for
winds along the grid. That is done for every snapshot, level and variable, whichever half is empty, and for a whole row beyond the fold.

**Cost.** Bricks of a tripolar grid have room for one more row, and those at the fold read from the slabs across it. It was not measured.
