# python-63: a scalar's fill value of Zarr 3 is data after a change

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_a_scalars_fill_value_in_zarr_is_missing_after_a_change`
- Found by: a developer, going through clients-25 again

**How it showed.** After `where`, a physics read a scalar's fill value as -9999. This was a part of clients-25.

**Cause.** xarray does not mask that value, forgets it on a change, and does not remember where the store is. Only a wind was searched for such marks.

**Fix.** Such a scalar is refused if it holds one of the usual fill values, far from its other values: -999 and longer runs of nines, -9.99e8, -32767, -32768, 1e15, 1e20, 9.999e20, or 1e30 and more. A fill value that looks like data is left to clients-25.

**Cost.** A Dataset from Zarr 3 in which such a number is meant needs a `dtype` in that variable's encoding, as the refusal says. That holds for a surface pressure too, even if the levels need none. The variable is read once more.

**Review.** An independent tester followed the refusal's advice, which was `ds.drop_encoding()`. That took the wind's fill value too, and it was traced as -9999 m/s. The advice now touches the one variable, and a test follows it. The refusal of python-51 gave the same advice, and no longer does.

The tester also found that -9999999, -9.99e8, 1e15 and 9.999e20 passed, and that netCDF's default fill value was refused, though the program knows it. Both are mended. A changed wind that holds one of the first two is refused as well. The tests are beside this entry's.

A second tester found that this let good values above 9e14, such as a gas column's, hide a -9999. The two ends are now searched apart (`test_large_values_of_a_scalar_do_not_hide_its_fill_value`). Larger good values of the mark's own sign still hide it, which is left to clients-25.
