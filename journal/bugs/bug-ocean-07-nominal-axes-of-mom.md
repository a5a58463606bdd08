# ocean-07: MOM5's tripolar output is traced on its nominal axes

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_nominal_axes_are_not_taken_for_true_ones`
- Found by: the independent review of meshes in 0.4.0

**How it showed.** All of 200 Arctic paths were wrong, by up to 582 km, when `geolon_c` and `geolat_c` were in another file.

**Cause.** Names in `coordinates` that the file lacks were skipped, and longitudes that the variable does not name were not looked at.

**Fix.** An absent array of longitudes is refused, naming `mesh` and `coordinates`; `projection = "ignore"` says that the axes are true. Names that
renaming or regridding leaves behind beside plain longitudes are still accepted, and so is MOM5's output south of 65 N. Longitudes that are in the
file count even if nothing names them.

**Cost.** MOM's output on a plain grid north of 65 N needs that key, if it names a `geolon` that it lacks. Nominal axes whose file says nothing of
other longitudes cannot be told from true ones.

That fix first took any array in degrees with "lon" in its name for the grid's own. So sound files on true axes were refused for an
`alongshore_angle`, or traced 50 km wrong on a `source_lon`. Now an array that nothing names counts only if it has a name that models give their
grids, and beside an axis that says it is true, only if it is over a cell away at many points, as a regridded one is not. Other longitudes beside an
axis that does not say so are refused, and so are axes that reach beyond 65 N and whose `long_name` says "nominal". The tests are
`test_data_in_degrees_are_not_taken_for_the_grid` and `test_axes_that_the_file_puts_in_doubt_need_a_key`.

**Review.** An independent review tried ten sound files with data in degrees or stale names in `coordinates`, of which the first fix refused four and
moved three.
