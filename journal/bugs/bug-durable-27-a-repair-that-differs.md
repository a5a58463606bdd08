# durable-27: a repair that differs is served, and fails a done job

- Class: lost data
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Repair.ResultsThatComeOutDifferentlyAreNeverStoredAndDoneStands`; `tests/system/test_deeds.py::test_results_that_are_traced_again_from_changed_wind_are_not_served`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** A bit of the wind changed unseen, and the holders of a done job were paused. `read` gave other records with exit 0, and the job was then failed for good.

**Cause.** Only the whole job's digest was recorded, so new chunks counted before anything could check them. A difference then failed the job, done or not.

**Fix.** Done is never taken back. With it goes a hash of each shard's last tally. Chunks that are [made again](../../docs/storage.md#making-results-again) wait on their home's
disk until an unbroken run of them has led to that tally, and are otherwise discarded. Marking them in the common store would not do: two homes' runs could mix there.
A sum shard's tally now has a digest of its sums, which it lacked. Of two copies that contradict each other, a done job counts only one that matches.

A node that had seen a difference also counted as unable to store, and so as slow, until the job was deleted. Now only a chunk that finds no disks does that.

**Cost.** A hole in a done job is traced to the shard's end, and not only across the hole. Its chunks are written twice, are readable only when the shard ends, and are lost with their home or
coordinator. A member's sums are counted after its particles. etcd keeps 8 bytes a shard, up to 512 KiB a job. Sum shards' chunks have other bytes than in 0.4.0; grids do not.

**Review.** An independent review tried removing, cutting and flipping the chunks of jobs with grids, seed files and ensembles in waves, all of which came back with their bits, and bringing back an old disk with legs from a run that differed.
Those legs were counted, were completed by a repair, and were then read with exit 0. Now a copy that stops short is compared with one that reaches the confirmed last leg, and takes over its chunks, and `read` checks the digest of a whole job
(`tests/system/test_deeds.py::test_legs_of_a_run_that_differed_give_way_to_the_confirmed_ones` and `test_a_read_of_a_whole_job_checks_its_digest`). That costs a question for each such leg, and a hash of each record that `read` prints. What is left is durable-29.
