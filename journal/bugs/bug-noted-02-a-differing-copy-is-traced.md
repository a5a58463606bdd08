# noted-02: a differing copy of a large wind is traced

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_wind_copies.py::test_a_sound_copy_serves_and_one_that_differs_is_noticed`
- Found by: an independent test of 0.16.0

**How it showed.** One node's copy had a stretch of zeros. The job was done and verified, with 1,448 of 5,000 ends wrong.

**Cause.** Any copy that was older than `submit` passed on a sample of 4 KiB.

**Fix.** A node reads a copy only if the job has checksums. `submit` asks the nodes whether they have copies, and takes checksums if so: see [checking copies](../checking-copies.md).

**Cost.** `submit` reads the wind once if there are copies, or if it is in files of up to 2 GiB.
