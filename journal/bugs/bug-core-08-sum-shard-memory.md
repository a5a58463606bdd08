# core-08: sum shards take several times their stated memory

- Class: other promise
- State: fixed
- Test: `tests/system/test_memory.py::test_full_sum_shards_stay_within_their_memory`
- Found by: the independent review of the data path in 0.4.0

**How it showed.** With a grid of 1,900² cells, a node with two sum shards took over 320 MiB, where 245 are allowed.

**Cause.** A home kept several legs of up to a million cells in hash tables, at some 80 bytes a cell, and sealing copied a leg twice.

**Fix.** Beyond 180,000 cells a home packs them into sorted, compressed runs, which it merges a block at a time. Sealing streams from those. The same job now peaks at 154 MiB.

**Cost.** Large grids are compressed and merged a few more times, on the home's event loop; the time was not measured. Chunks keep their bytes.

**Review.** An independent review tried a grid of 1,500² cells on four real nodes, of which one was killed. After eleven recounts it had the digest of 0.4.0's `reference`. Memory was not measured.
