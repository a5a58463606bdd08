# ocean-34: a gap is a cell if its latitudes differ in the last bit

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_nor_is_one_whose_latitudes_differ_in_their_last_bits`
- Found by: an independent tester of the fixes to meshes

**How it showed.** On a mesh with 0-100 and 130-199 E, whose latitudes varied by 1e-5 along a row, a particle at 67 N was traced to 134 E.

**Cause.** ocean-29 took a side to run along a parallel only if its latitudes were equal.

**Fix.** They may differ by a hundredth of its length.

**Cost.** None.
