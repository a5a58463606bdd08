# ocean-04: on a mesh, a cluster's bits are not the single machine's

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_bits.py::test_the_same_bits_where_a_polar_position_is_in_a_plain_cell`
- Found by: the independent review of meshes in 0.4.0

**How it showed.** On a polar stereographic grid, 11 of 500 trajectories differed from `reference`. A physics that went over the pole had latitudes of
103.9 recorded. With the review's trial fix, a mesh of very long cells still gave three digests.

**Cause.** A batch's lane inverted a cell in longitude and latitude, where the definition uses the tangent plane beyond 85°. A lane also keeps its
cell if no other overlaps it, and that test had holes: it marked only the sheet that had the edge, passed over cells that reach beyond 85°, and holds
only for cells that are small beside the globe.

**Fix.** A lane beyond 85°, or many turns away in longitude, is left to the definition. Both sheets of an overlap are marked, among all cells that a
position short of 85° can be in. If any such cell spans over 45°, no lane keeps a cell, so every position goes through the definition's own search. Of
400 random meshes of vast cells, 39 had differing digests before and none after; `test_the_same_bits_on_meshes_of_vast_cells` keeps 90 such.

**Cost.** A mesh with a cell of over 45° is traced at about the definition's speed. That was not measured.
