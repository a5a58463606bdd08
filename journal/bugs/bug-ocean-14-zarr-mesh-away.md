# ocean-14: a Zarr mesh that is out of reach fails its job

- Class: other promise
- State: fixed
- Test: `tests/system/test_ocean_bits.py::test_a_zarr_mesh_that_is_away_pauses_the_job`
- Found by: the independent review of meshes in 0.4.0

**How it showed.** Nodes that started while the store, or one chunk of `glamf`, was away failed the job for good.

**Cause.** The mesh's arrays had no pins, so an absent chunk was read as fill values, and an absent array as a change.

**Fix.** They are pinned at `submit` like the wind, and opened by name. So they are also read by their own metadata, and not by the consolidated copy,
which may be stale.

**Cost.** Up to 128 KiB in the stored job for each of three arrays.
