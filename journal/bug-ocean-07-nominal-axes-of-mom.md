# ocean-07: MOM5's tripolar output is traced on its nominal axes

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_nominal_axes_are_not_taken_for_true_ones`

**How it showed.** All of 200 Arctic paths were wrong, by up to 582 km, when `geolon_c` and `geolat_c` were in another file.

**Cause.** Names in `coordinates` that the file lacks were skipped, and longitudes that the variable does not name were not looked at.

**Fix.** An absent array of longitudes is refused, naming `mesh` and `coordinates`; `projection = "ignore"` says that the axes are true. Names that
renaming or regridding leaves behind beside plain longitudes are still accepted, and so is MOM5's output south of 65 N. Longitudes that are in the
file count even if nothing names them.

**Cost.** MOM's output on a plain grid north of 65 N needs that key, if it names a `geolon` that it lacks. Nominal axes whose file says nothing of
other longitudes cannot be told from true ones.
