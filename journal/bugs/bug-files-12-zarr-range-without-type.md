# files-12: packed winds that `nccopy` made into Zarr are all taken for missing

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_meaning.py::test_a_range_of_unpacked_values_is_not_mistaken_in_zarr`, `tests/system/test_files_meaning.py::test_nor_is_it_mistaken_where_the_wind_is_mostly_calm`
- Found by: the independent review of the reading of winds in 0.4.0

**How it showed.** Shorts with `valid_range = -125.f, 160.f`, copied to Zarr, left every particle where it started.

**Cause.** An attribute's type was taken from its spelling, and netCDF-C spells 160.0 as 160. A range of integers is one of stored values.

**Fix.** The types that netCDF-C notes are used, so floats are also rounded as in the NetCDF file. Without them, `submit` samples the array, and refuses it if most values are valid only by the other reading.

**Cost.** Such a copy with a `scale_factor` that is a float now has the bits of its original. `submit` reads up to three more chunks of a packed array with a range in whole numbers.

**Review.** An independent review tried stores whose sample is mostly calm. They passed, and the strong winds were taken for missing.
Now, if the range would suit the packing as one of unpacked values, every value that is read is checked, and one that is valid only so fails the job, unless it looks like a mark such as -9999. That slows the reading of such arrays; not measured. The sample is also spread over the run's times.
