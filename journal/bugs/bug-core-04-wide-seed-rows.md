# core-04: a job with wide seed rows never begins

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_memory.py::test_a_shard_of_wide_seed_rows_is_cut_to_fit_an_order`
- Found by: the independent review of the data path in 0.4.0

**How it showed.** A job that went on from one with 240 variables stayed `running` with no step, and held up later jobs with seed files. durable-16, science-15 and promises-10 have the same cause.

**Cause.** Shards were sized without their rows, which must all be in the coordinator's cache of 16 MiB at once, and then in one frame.

**Fix.** A shard has 4 MiB of rows at most. A larger `tuning.shard_size` is lowered, not refused, since no result depends on it. The coordinator also no longer fetches definitions, which share that cache, on behalf of absent nodes.

**Cost.** Such jobs have more shards. No bits change.

**Review.** An independent review tried a `shard_size` of 150,000 seed rows with two members, a grid and a killed node. The digests were those of 0.4.0's `reference`.
