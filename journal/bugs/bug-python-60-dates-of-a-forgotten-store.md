# python-60: a physics reads a Zarr store's dates in other units after `where`

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_dates_whose_store_is_forgotten_are_not_read_in_other_units`
- Found by: an independent tester of the fixes to Python and files

**How it showed.** A scalar of 48 `days since 2000-01-01` in a Zarr store was read as 950,832,000 after `ds.where(mask)`.

**Cause.** After `where`, xarray no longer knows where a store is. So the fix of python-54 took its dates for ones that came from no file.

**Fix.** The coordinates' encoding still shows that there was a store. Its dates are then refused, as are those of a file that has gone.

**Cost.** Dates that a physics reads from such a Dataset need `encoding["units"]`, even the user's own, which nothing tells from the store's.
