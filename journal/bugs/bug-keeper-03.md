# keeper-03: an allocation stalls after a lost task and a crash

- Class: hang or crash
- State: open
- Test: `tests/bugs/keeper-03-slurm-stalls-after-a-lost-task-and-a-crash.py`, expected to fail
- Found by: an independent test (keeper)

**How it showed.** Row known-40. Under Slurm, after one task is lost, one crash of a node on another machine stalls the allocation to its end.

Four machines trace a job. The third's task is lost, and the job goes on. Later the node on the second is killed, and the script
starts it again. Three machines and two of etcd's three members are then up, with sound disks, but etcd waits for the lost one,
and the script waits until its time runs out. In the control the node that is killed is on the fourth machine.

Promises: P257 (a crashed node is started again, and the job outlives a lost task), P56, P15.

**Cause.** without a quorum, a member starts only once all have compared logs (src/deploy/etcd/warden.cpp). deploy/trace.sbatch neither
starts a lost task again nor moves the cluster, and does not watch its last `wait`.

**Fix.** None yet. The plan is to let `submit` be repeated under a key, and watch the cluster during the last wait.
