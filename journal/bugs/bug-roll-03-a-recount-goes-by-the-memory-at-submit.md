# roll-03: a recount goes by the nodes' memory at `submit`

- Class: other promise
- State: open
- Test: `tests/bugs/roll-03-a-recount-goes-by-the-memory-at-submit.py`
- Found by: an independent test of 0.16.0

**How it showed.** A node with 64 MiB for particles replaced one with 4 GiB, during a job with a grid. In the recount it took many times its stated memory (P21, P55, P532).

**Cause.** From reading: the size of a recount's waves is fixed at `submit`, and nothing bounds the copies that `Recounter` gathers.

**Why it is open.** No fix has been tried.
