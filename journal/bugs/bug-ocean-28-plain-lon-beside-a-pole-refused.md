# ocean-28: `lon` beside a rotated pole is refused where there is no doubt

- Class: other promise
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_a_pole_that_leaves_no_doubt_needs_no_key`
- Found by: a developer, following a lead of the review of meshes

**How it showed.** A file with an axis `lon` was refused though its pole moved nothing, or its other axis was a `grid_latitude`. 0.4.0 traced both rightly.

**Cause.** ocean-11 looked only at the axis along x.

**Fix.** Both are accepted again. A plain `lon` and `lat` beside a pole that does move them still need `projection = "ignore"` or a `standard_name`: models label rotated axes so too, and nothing in such a file tells the two apart.

**Cost.** None.
