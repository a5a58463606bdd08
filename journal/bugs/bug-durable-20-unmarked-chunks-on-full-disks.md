# durable-20: after a power cut, a done job cannot be read from full disks

- Class: other promise
- State: fixed
- Test: `tests/unit/store/recovery_test.cpp`, `Recovery.AnUnmarkedChunkOnAFullDiskCanBeReadAndCopied`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** Power loss took each file's last mark. With full disks the intact chunks before it could not be read.

**Cause.** A chunk with no mark behind it was unknown to the node until it had been written again.

**Fix.** Such a chunk is reported as held but not synced. It is located, read and copied like any other, but two copies must both be synced to count as two.
So the job is `repairing`, and readable, until there is room.

**Cost.** A holding has one more byte in reports.
