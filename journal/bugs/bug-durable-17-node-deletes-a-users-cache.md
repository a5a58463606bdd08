# durable-17: a node deletes a user's own folder named `cache`

- Class: lost data
- State: fixed
- Test: `tests/system/test_kept_wind.py::test_a_node_leaves_a_users_files_in_a_folder_named_cache`, `DiskCacheTest.RemovesOnlyWhatItMade`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** `DATA/cache/thesis.txt` was gone once a node had started.

**Cause.** Without `--cache-disk` the folder was removed whole. With it, every file that was not a range was removed.

**Fix.** Only plain files with the exact name and place of a range are removed, and then the folders that this has emptied.

**Cost.** None.
