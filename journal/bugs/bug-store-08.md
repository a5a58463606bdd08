# store-08: a cluster is healthy with one of two unnamed zones lost

- Class: wrong answer
- State: open
- Test: `tests/bugs/store-08-healthy-in-one-zone.py`, expected to fail
- Found by: an independent test (store)

**How it showed.** The cluster is called healthy with all copies in one zone, if the zone that was lost had its host's name.

"A node that names none has its host as its zone." Two machines run two nodes each, and one machine is lost. Both copies of every chunk are
then on the other. The job is `done`, and nothing warns. In the control each machine names its zone, and the cluster is unhealthy.

Promises: P221 (unhealthy until another zone is back), P219, P212.

**Cause.** is_down_to_one_zone (src/control/health.cpp) expects back only the absent members that named a zone, and Ring::Ring
(src/store/holders.cpp) counts no zones unless some node names one.

**Fix.** None yet. The plan is to derive both from what is known to be sound, for every piece that a job should have.
