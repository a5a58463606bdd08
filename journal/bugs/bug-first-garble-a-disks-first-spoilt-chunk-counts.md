# first-garble: a disk's first spoilt chunk counted as a copy

- Class: lost data
- State: fixed
- Test: `tests/unit/store/garbled_writes_test.cpp`
- Found by: an earlier review, which only recorded it

**How it showed.** A chunk was damaged in the instant of its sync, on a disk with no earlier damage. It was confirmed as stored twice.

**Cause.** Only a disk with known damage had its chunks read back, and a restart forgot that until the scan found it again.

**Fix.** Every chunk is read back from the device before it counts. The separate reading of seeds is gone. What rots after that reading is left to the scrubber. See [damage is not absence](../damage-is-not-absence.md).

**Cost.** Each stored byte is read once, so a disk that is the limit takes up to twice as long. `submit` waits 45 s instead of 30 for a slow disk's first copy of seeds.
