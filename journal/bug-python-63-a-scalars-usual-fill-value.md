# python-63: a scalar's fill value of Zarr 3 is data after a change

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_a_scalars_fill_value_in_zarr_is_missing_after_a_change`
- Found by: a developer, going through clients-25 again

**How it showed.** After `where`, a physics read a scalar's fill value as -9999. This was a part of clients-25.

**Cause.** xarray does not mask that value, forgets it on a change, and does not remember where the store is. Only a wind was searched for such marks.

**Fix.** Such a scalar is refused if it holds one of the usual fill values, far from its other values: -999 and longer runs of nines, -32767, -32768, 1e20, or 1e30 and more. A fill value that looks like data is left to clients-25.

**Cost.** A Dataset from Zarr 3 in which such a number is meant needs `drop_encoding()`. The scalar is read once more.
