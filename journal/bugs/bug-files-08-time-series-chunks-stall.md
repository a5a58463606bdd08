# files-08: a file that is chunked for time series stalls the whole cluster

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_kept_wind.py::test_a_file_that_is_chunked_for_time_series_stays_within_the_memory`, `Sharing.OfAPieceThatHoldsManyTimesOnlyThoseOfTheRunAreKept`
- Found by: the independent review of the reading of winds in 0.4.0

**How it showed.** With chunks of (8760, 1, 4, 4), no step was taken in ten minutes, no coordinator answered, and nodes held four times their memory.

**Cause.** A slab was 64 bytes. For each one wanted, the event loop went through all 8,760 of its piece, and the budget counted only their floats.

**Fix.** Neighbouring pieces are joined until a slab has about 256 values. Only slabs of the run's times come along, and of small ones a few hundred. At most about 16,384 are being read, and the cache counts 512 bytes for each beyond 4,096. A piece's range of times is found by arithmetic.

**Cost.** A piece of many times and few points is decoded again every 256 snapshots or so. No bits change.

**Review.** An independent review tried random chunks of up to 700 times, with runs in their middle, on nodes of 40 MiB, and saw the test fail on 0.4.0.
