# durable-10: a passing read error makes nodes forget a done job

- Class: lost data
- State: fixed
- Test: `tests/unit/store/recovery_test.cpp`, `Scrub.ChunksThatCouldNotBeReadCountAgainOnceTheyCan`; `tests/faults/test_soak.py::test_files_that_come_and_go_under_load`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** After 7 s without descriptors, every node had dropped all its chunks until its next restart. A reader could cause that (guest-15).

**Cause.** A read that failed was treated as damage, and no file was ever scanned twice.

**Fix.** The chunk still stops counting at once, but its file is put in doubt, and scanned again until it gives all that it holds. That goes for a file that could not be
read at the start too, and for a damaged one, which someone may put right. Scans of one file take at most a twentieth of the time, and the waits double while it is
only found damaged. What a reader may take of a node is bounded with guest-05.

**Cost.** A torn or damaged file is read again a dozen times in its first hours, and then every few hours or more seldom.

**Review.** An independent review tried, in simulation, disks whose reads all fail for a while, among other faults. Every chunk counted again. For bad sectors in deeds, see durable-28.
