# reader-03: a result takes the next run's values

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_lazy_datasets.py`, `test_a_result_never_takes_the_values_of_the_next_run`
- Found by: an independent test (reader)

**How it showed.** After a second `tw.trace` with the same `out`, the first result gave the second's positions under its own digest.

**Cause.** Zarr's chunks are read by path when they are used, and a NetCDF file that was closed is opened again by path.

**Fix.** `same_export.py` checks the inode and time of what it reads. If they have changed, the export must still have the same records by its digest and attributes, or reading fails. A store that is gone no longer reads as padding.

**Cost.** A few `stat` calls for each read of a store. Datasets that `xarray.open_dataset` opens are not guarded.
