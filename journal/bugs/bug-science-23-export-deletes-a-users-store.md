# science-23: an export deletes a user's own Zarr store

- Class: lost data
- State: fixed
- Test: `tests/system/test_export_safety.py::test_a_store_with_a_users_work_is_not_replaced`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** A store that xarray had written from an export was replaced, with exit 0. So was an export to which a user had added a variable or a file.

**Cause.** A store counted as ours if it had an attribute that other programs copy.

**Fix.** `is_as_exported` demands a `.zmetadata` laid out as only we write it, and that it account for every entry in the folder, with the metadata unchanged. A marker file would not have noticed additions, nor known the stores of 0.4.0. Remains of killed exports are known by their whole name, and no longer by a prefix. Values that a user overwrites in place, with no other change, cannot be told. The unit test `Export.ReplacesAnEarlierExportOnlyOnSuccess` demanded that a foreign file be deleted; it now leaves a stale chunk there, with the same assertions.

**Cost.** The old store is listed twice before it is replaced; not measured.

**Review.** An independent review tried replacing 0.4.0's stores of trajectories, grids and summaries, also after xarray had read them; all were replaced. It judged the changed unit test as strict as before.
