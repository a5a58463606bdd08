# ocean-12: NEMO's w changes sign between files

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_nemos_w_is_upward_in_every_file`
- Found by: the independent review of meshes in 0.4.0

**How it showed.** If only some files gave w a `standard_name`, a particle sank in an upward current.

**Cause.** "Unnamed is upward" was decided from the first file, while the others were each taken to run along the axis.

**Fix.** The files are grouped by what they say of each component's direction, and the rule is applied to each that says nothing. On other C-grids,
any such file is refused, as the first was.

**Cost.** None.
