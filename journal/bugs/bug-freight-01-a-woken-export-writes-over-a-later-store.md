# freight-01: a woken export writes its chunks over a later store

- Class: wrong answer
- State: open
- Test: `tests/bugs/freight-01-a-woken-export-writes-over-a-later-store.py`
- Found by: an independent test

**How it showed.** An export to a bucket was paused while its chunks appeared. Its user removed what it had left, `a.zarr*`, and exported another job there, with exit 0. The first then woke, and exited 1.
The store opened with `tidewright_complete = 1`, the second job's digest, and the first job's values in thousands of cells (P375, P61, P5).
The same befell a store that the user copied there after removing only `a.zarr/`, though the first export had no `--overwrite` (P452).
It shows on a mock and on SeaweedFS, which both heed conditions. 0.16.0 does not have it: its chunks had `If-None-Match`.

**Cause.** `Publication::write_chunks` (src/export/bucket_store.cpp) completes every chunk with no condition, and with no look at its turn. The only fence is a later export's abort. That needs the receipts, and a writer that knows of them.

**What might mend it.** Complete each chunk on condition of what the checked listing had under its name, and look at the turn and the claim between batches.
