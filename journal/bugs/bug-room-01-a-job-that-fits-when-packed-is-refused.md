# room-01: `submit` refuses a job that fits on the disks once it is packed

- Class: other promise
- State: fixed
- Test: `tests/system/test_admission.py`, `test_a_job_that_fits_only_when_packed_is_taken`
- Found by: an independent check of the promises (P181)

**How it showed.** A job of 183 MiB before packing was refused room of 43 MiB. It is stored in under 32.

**Cause.** `submit` counted records at their full size. An earlier attempt packed the usual sample, and was four times too high, since its particles are not neighbours.

**Fix.** Records are packed a slice at a time. So `submit` also traces 4 to 32 whole slices, packs them with the code that a home uses, and goes by the one that shrinks most. For that job it finds 27 MiB.
Records that the slices had no time to reach count as shrinking 147 times, which is the most that any can. Since seventh-06 that holds only while the slices have under 32 MiB.

The fault test of refusals had particles that stood still, so by this estimate its job of 4.5 GiB fits in 867 MiB. Its particles now take random positions, and it asserts what it did.

**Cost.** A doubtful job's `submit` may take 10 s longer. More jobs that do not fit are taken, with a warning, and later pause. A job may still be refused wrongly if every sampled slice packs worse than the whole.
