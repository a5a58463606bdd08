# store-01: a job with three copies has only two deeds

- Class: lost data
- State: open
- Test: `tests/bugs/store-01-three-copies-but-two-deeds.py`, expected to fail
- Found by: an independent test (store)

**How it showed.** A job with copies = 3 is `done`, and the cluster healthy, with its deed on only two disks. Losing those two nodes loses the job.

One of three nodes loses the job's deed while another program has filled its disk, so that it cannot be written again. Nothing says so.
The other two machines are then lost, which three copies are meant to outlive, and the cluster is moved as the manual says. The third disk
has every chunk, but the cluster answers that there is no such job.

Promises: P172, P194 (the deed has the job's `copies`), P144, P186, P27.

**Cause.** Deeds::is_twice, is_safe, spread_ending and keepers (src/control/coordinator/deeds.cpp) ask for two disks, whatever `copies` is.

**Fix.** None yet. The plan is to count copies of chunks, seeds and deeds by one rule, and confirm nothing until it is met.
