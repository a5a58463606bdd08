# python-33: a slow `seed` keeps other jobs waiting

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_python_processes.py::test_a_slow_seed_keeps_no_other_job_waiting`
- Found by: an independent review of the fix of python-18

**How it showed.** While 16,000 particles with a `seed` of a million turns were being seeded, a job of under a second had not ended after
100 s. An independent review of python-18 found it.

**Cause.** A task seeded a whole shard. Whenever the other job waited for a message, the thread began the next one.

**Fix.** A user's physics, in Python or C++, is seeded in turns of about 0.2 s of processor time. The first has 16 particles. A shard that
is seeded again to count a grid's lost sums was still one task (core-13).

**Cost.** Two or three more tasks for each job on each node. A `seed` that reads the field goes brick by brick only within a turn, so a slow
one may load bricks again. Neither was measured. A worker's answer to a seeding now has its processor time. No bits change.
