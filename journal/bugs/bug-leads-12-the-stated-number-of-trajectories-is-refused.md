# leads-12: a job of 2⁴⁰ trajectories, the stated limit, is refused

- Class: other promise
- State: open
- Test: `tests/bugs/leads-12-the-stated-number-of-trajectories-is-refused.py`
- Found by: a trial of [the leads of 0.11.0](../leads-of-0.11.0.md)

**How it showed.** Members of 4,294,967,295 particles, with `rk4` and legs of one step: 32 were taken, and 64 and 256 refused with exit 2 (P264). The job that was taken was not traced to its end.

**Cause.** A job has at most 2,000,000 shards, and a shard's chunk at most 12 MiB. That leaves 23 bytes for each of 2⁴⁰ particles, less than one record.

**Why it is open.** No fix was tried. More shards cost the coordinator 640 bytes each, and larger chunks change the bounds on every buffer.
