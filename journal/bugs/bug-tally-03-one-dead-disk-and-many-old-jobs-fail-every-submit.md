# tally-03: one dead disk makes every `submit` fail, if there are thousands of old jobs

- Class: hang or crash
- State: fixed
- Test: `tests/bugs/tally-03-one-dead-disk-and-many-old-jobs-fail-every-submit.py`
- Found by: an independent test (tally)

**How it showed.** In a cluster with some thousands of old jobs, one dead disk under a living node makes `submit` fail, again and again.

Three nodes have up to 3,500 old jobs. The XFS of node 2, which runs no etcd, dies. Each `submit` of a long job then exits 1 after 12 s,
with "the job is not yet on two nodes' disks", though two sound disks have room. 2,268 old jobs were enough.
A dead ext4, which can still be listed, did not show it in one run.
The controls use the same cluster, as it takes long to fill: `submit` works before the fault, and again once that node is killed.

Promises: P34 and P138 (a dead disk is passed over, and soon counts for nothing), P15 (the others do not wait).

**Cause.** Deeds::keepers (src/control/coordinator/deeds.cpp) keeps a node whose disk is useless, and its deeds are all doubted, so
Deeds::send sends it every old job's deed for ever. Deeds::spread serves 32 jobs a pulse, always from the oldest on
(Coordinator::reconcile), so those retries use up every pulse, and the newest jobs get no turn.

**Fix.** Only two deeds a pulse are sent again to disks that have a fault and doubt them, so the other turns are left to other jobs. They are still sent, since a disk that counts as full can take a deed.

**Cost.** A doubted deed on a full disk may be replaced later than before.

**The test.** The script passes beside 2,358 old jobs, with each `submit` in 0.2 s at most. A unit test with 1,500 old jobs did not tell the fix from its absence (0.42 s for 0.50), so `make test` has none.
