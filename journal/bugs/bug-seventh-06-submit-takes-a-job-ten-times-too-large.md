# seventh-06: `submit` may take a job that is ten times too large, with only a warning

- Class: other promise
- State: fixed. What is left is [pages-02](bug-pages-02-tracks-that-pack-well-only-late-are-refused.md)
- Test: `tests/system/test_admission.py`, `test_a_few_long_tracks_that_are_far_too_large_are_refused`
- Found by: an independent test (seventh)

**How it showed.** `submit` takes a job whose results are many times the disks' room, and says that it fits if its records pack well.

Three disks have room for about 2.5 GiB. A plain job of 500 particles has 45 GiB of records, or 28 once they are packed. It is taken,
with a warning that names just over the room. 0.11.0 refuses it. In the control 100,000 particles make as many records.

Promise: P181 (`submit` refuses a job that surely cannot fit on the disks).

**Cause.** check_room (src/client/room.cpp) has sample_result_bytes stop once the unpacked size passes the room, and then shrinks
that figure by packing. So no job is refused whose sample takes over a second to get there.

Also, the slices that are packed stop at 64 MiB, and all later records counted as shrinking 147 times.

**Fix.** The packing is sampled first, for a quarter of the time. One sample of the size then goes as far as that packing calls for. Once the slices hold 32 MiB, later records count as packing like them.

The first fix sampled both twice, for up to a minute, which broke P192's 20 seconds. `test_samples_that_never_end_take_twenty_seconds_in_all` took 30 s on it.

**Cost.** A job whose long tracks pack far better late than early may be refused though it fits, as in 0.11.0; `overcommit = true` takes it. That is what is left of P181, and `test_long_tracks_that_pack_well_only_late_are_taken` is expected to fail.
Its 500 tracks of 60,000 records take 18 bytes a record in their first tenth, and 4 after. With the default legs, or legs of 100 steps, the job was taken. With legs of 20 steps a slice has more tracks, so 64 MiB hold less of each, and it is refused.
To count the unseen records as shrinking all that they can was this very bug. Only to trace them could tell the two jobs apart, and P192 allows no time for that.
A job whose sample cannot pass the room in its time is still taken with a warning.
