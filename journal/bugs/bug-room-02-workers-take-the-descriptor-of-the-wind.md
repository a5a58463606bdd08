# room-02: `reference` with few descriptors fails now and then

- Class: other promise
- State: fixed
- Test: `tests/system/test_workers.py`, `test_threads_take_turns_with_the_workers_that_they_can_have`
- Found by: that test, on a crowded machine

**How it showed.** With 48 threads and 40 descriptors, 12 of 171 runs said that no memory can be shared with the physics' worker.

**Cause.** The memory for bricks was made when the first was needed. By then other threads might have taken every descriptor, to start their workers.

**Fix.** It is made before any thread starts.

**Cost.** None. The test showed the fault only by chance, and no certain one was written.
