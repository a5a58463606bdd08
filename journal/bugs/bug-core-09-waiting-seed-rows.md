# core-09: shards that wait for room keep their seed rows in memory

- Class: other promise
- State: fixed
- Test: `tests/system/test_memory.py::test_shards_that_wait_for_room_do_not_all_hold_their_seed_rows`
- Found by: the independent review of the data path in 0.4.0

**How it showed.** Eight million rows took nodes with 16 MiB for particles to 270 MiB.

**Cause.** A node was sent up to 1,024 shards with their rows, which nothing counted.

**Fix.** A node reports when it holds 8 MiB of rows for shards that have not begun, and gets no more until it holds less.

**Cost.** Reports have a new field.
