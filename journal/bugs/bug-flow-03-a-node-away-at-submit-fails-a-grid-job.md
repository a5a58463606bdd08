# flow-03: a node that is away at `submit` fails a job with a large grid

- Class: other promise
- State: fixed
- Test: `tests/system/test_large_grids.py`, `test_a_node_that_is_away_at_submit_leaves_a_grid_its_parts`
- Found by: an independent test (flow)

**How it showed.** A sound job with a large grid fails for good if one node happens to be away in the second of its submission.

Three nodes with 64 MiB of particle memory trace a job with a grid of 2,304 by 2,304 cells. One of them, with no member of
etcd, is paused for two seconds while the same job is submitted again. It is accepted, the node goes on, and with all three
alive it then ends as `failed`: "the job's grids are too large for this cluster".

Promises: P13 (a fault never fails a sound job), P12, P5 (with too few nodes a job pauses or is refused), P67.

**Cause.** Desk::shape (src/control/coordinator/desk.cpp) leaves out absent and draining nodes, and choose_sum_parts
(src/job/plan.cpp) caps the number of parts by that shape's memory, though it knows that the cells may then not fit. The plan
never changes. SumHome::take and Closed::seal (src/ledger/sum_home.cpp) fail the job when one part of a leg passes a fixed
number of cells, or a chunk's size, whatever memory there is by then.
Control (inline): the first submission, with no pause, is done.

**Fix.** The parts are now capped by the particle memory of all nodes together, absent and draining ones too. So a node that goes just before `submit` has the effect of one that goes just after, and one small node no longer counts for all.

To drop the cap was rejected. A grid that is truly too large would then exhaust the nodes' memory, where now its job fails and says so.

**Cost.** Until an absent node is forgotten, the others may hold its parts beyond their own `--particle-memory`, as they would had it gone later. A small node may likewise. The cluster's shape has eight more bytes on the wire.
