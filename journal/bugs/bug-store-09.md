# store-09: seeds on a hung disk count as a copy

- Class: wrong answer
- State: open
- Test: `tests/bugs/store-09-seeds-on-a-hung-disk-count.py`, expected to fail
- Found by: an independent test (store)

**How it showed.** Seeds on a disk that has hung go on counting, so the cluster is called healthy while an unfinished job's seeds lack copies.

A job with copies = 3 is in its first leg on three nodes. One disk hangs. Long after its node has said so, nothing warns of the seeds.
In the control the node is killed instead, and `status` says that some seeds have too few copies.

Promises: P212 (0 if "an unfinished job's seeds lack copies"), P218 (a disk that is silent for a minute stops counting).

**Cause.** SeedFiles::spread (src/control/coordinator/seed_files.cpp) works out `fewest` from living(), which takes in copies that are
not synced, and not from counted().

**Fix.** None yet. The plan is to derive both from what is known to be sound, for every piece that a job should have.
