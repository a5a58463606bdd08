# calm-02: a cluster is healthy before a newcomer has a list of disks

- Class: other promise
- State: fixed
- Test: the simulator, seed 7000000000354
- Found by: the simulator

**How it showed.** Just after a node joined, the cluster was called healthy. It then lost etcd and the two other disks, and waited for `forget --absent`.

**Cause.** A node was ready once others listed it.

**Fix.** It must also have synced a list of its own.
