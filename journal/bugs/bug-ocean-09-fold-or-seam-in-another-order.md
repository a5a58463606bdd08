# ocean-09: a fold in the first row, or a seam along y, is a slit

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_a_seam_and_a_fold_in_any_order`
- Found by: the independent review of meshes in 0.4.0

**How it showed.** On a tripolar A-grid stored from north to south, or as (i, j), particles ended as `left_domain` in mid-ocean. python-25 is the
same, after `Dataset.transpose()`.

**Cause.** Only the last column and the last row were looked at. The halves of a fold could also miss by 2% of a cell, and leave a gap.

**Fix.** The other two edges are looked at too, and the mesh is turned, with the layouts of its files. If the winds are along the grid and the seam
along y lacks its cells, it is in doubt which is x, and the job is refused; so is a C-grid that stops short of a fold in its first row. The halves of
a fold are made to meet exactly.

**Cost.** The stored mesh has three new members, so 0.4.0 cannot read a job on a mesh that this version stored. A turned mesh has other bits.

**Review.** An independent review tried rings that go round along y. Those that repeat their first row keep their bits. Those that do not, with winds
along the grid, were refused even if no particle reached the seam, until ocean-25.
