# files-07: a chunk with time last takes several times the field memory

- Class: other promise
- State: fixed
- Test: `tests/system/test_kept_wind.py::test_so_does_a_large_chunk_with_time_last`, `Pieces.EachValueMayBeARunOfItsOwn`
- Found by: the independent review of the reading of winds in 0.4.0

**How it showed.** A node with 256 MiB for the field peaked at 948 MiB.

**Cause.** Each value of 4 bytes was a run of its own, and all runs were listed, at 24 bytes each.

**Fix.** Runs are worked out from strides, a window at a time. Only those of plain pieces are listed, and at most 16,384.

**Cost.** None known; not measured.

**Review.** An independent review tried 40 random orders, chunks and codecs against 0.4.0's reading of the plain file, alone and on nodes of 40 MiB, and saw the test fail on 0.4.0.
