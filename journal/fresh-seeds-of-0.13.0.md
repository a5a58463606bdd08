# Fresh seeds of 0.13.0

Seeds that `make test` does not run, and every failure among them.

| Seed | Build | How it failed | Cause |
|---|---|---|---|
| 5000310090047 | 8d8b8b5c | Healthy, with seeds on one drive | [sim-08](bugs/bug-sim-08-healthy-for-a-pulse-with-one-copy-of-seeds.md), fixed |
| 3000310140017 | 8d8b8b5c | Over 120 s of processor time | Duplicate jobs on slow disks: [sim-07](bugs/bug-sim-07-a-submit-that-is-tried-again-leaves-two-jobs.md), fixed. It now takes 5 s. |
