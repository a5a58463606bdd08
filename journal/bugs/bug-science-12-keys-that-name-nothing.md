# science-12: keys that name nothing, and bad values, are ignored

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_nothing_ignored.py::test_units_must_be_those_of_something`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** `[field.units] U = "cm/s"` did nothing for `u`. Without `file`, any `outside`, `dropped` or `values` passed.

**Cause.** Those keys were looked at only where they were needed.

**Fix.** Units for a name that no wind file or mesh has are refused. So are those three keys without a seed file, unless they ask for nothing (`test_keys_of_a_seed_file_need_one`).

**Cost.** None.

**Review.** An independent review tried units for unused, scalar and coordinate arrays, in both kinds of NetCDF and four kinds of Zarr; none was refused. `outside` and `dropped` now have a use with `from` (science-04).
