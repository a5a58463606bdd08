# flow-04: grids within the limits are refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_large_grids.py`, `test_the_most_grids_with_the_longest_axes`
- Found by: an independent test (flow)

**How it showed.** A job with 32 grids of 50,000 cells along one axis, as the table of limits allows, is refused, and for a false reason.

The job has a synthetic flow, ten particles, the built-in physics, no files and no releases, and its file has under 2 kB.
`submit` exits 2: "the job's list of files, its releases and its compiled physics come to over 6 MiB: split the job by
member, or cut out a region". Neither remedy would help.

Promises: P264 (jobs up to each size in the table are taken), P52 (a refusal names the key and the remedy).

**Cause.** src/job/grids.cpp turns `[from, to, cells]` into a list of all its edges, which is stored in the job's definition at
8 bytes each, and so counts against definition_bytes_max in Client::submit (src/client/client.cpp).
Control (inline): eight such grids are taken, and the job is done.

**Fix.** An even axis of over 2,048 cells is stored as its ends and its count, if those give back the same bits. The refusal of a large definition now names grids' layers too, which are listed one by one.

**Cost.** A job's definition has a new field, 10. It is written only for such axes, and 0.11.0 cannot read a job that has it.
