# ocean-05: of two pairs of coordinates, the first is taken

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_two_pairs_of_coordinates`
- Found by: the independent review of meshes in 0.4.0

**How it showed.** POP's `UVEL`, written by xarray with `coordinates = "TLAT TLONG ULAT ULONG"`, was put on the T points, up to 33 km wrong.

**Cause.** The first named array that fitted was taken.

**Fix.** If several fit and their values differ, an A-grid is refused, naming `[field] coordinates`. Copies, such as longitudes in another range, are
accepted, and so is a C-grid, whose corners come from elsewhere. Rotated longitudes beside the true ones no longer count.

**Cost.** A file that happened to name its own pair first now needs the key.
