# ops-07: a cancelled job's lost chunks are not counted as missing

- Class: wrong answer
- State: open
- Test: `tests/bugs/ops-07-healthy-while-a-cancelled-jobs-results-are-gone.py`, expected to fail
- Found by: an independent test (ops)

**How it showed.** The cluster is healthy while stored chunks of a cancelled job have no living copy.

A job is cancelled with its first leg stored twice. Four of seven nodes die, and with them both copies of some chunks, which are
never traced again. Once the other chunks have been copied, `status` has no warning, both counts are 0, and `read` exits 0 with
fewer records. With one copy left the cluster was unhealthy; with none it is healthy, so nothing tells the operator that the
absent machines hold the only copies. The control loses one node, and is healthy again with every record.

Promise: P175 (not healthy while chunks have too few copies), P44 and P216 (a cancelled job keeps what was stored).

**Cause.** Supervisor::status(census) (control/coordinator/supervisor.cpp) counts missing chunks only if the job is done, and
Catalog::refresh leaves legs with no copy out of legs_short. The record of the job's end says how much was stored, but
Supervisor::status() overwrites that with what is left.

**Fix.** None yet. The plan is to derive both from what is known to be sound, for every piece that a job should have.
