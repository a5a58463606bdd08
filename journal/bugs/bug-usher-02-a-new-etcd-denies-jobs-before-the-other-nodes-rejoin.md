# usher-02: a new etcd denies jobs until the other nodes have rejoined

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_disk_list.py::test_wiped_machines_deny_no_job_and_found_nothing`
- Found by: an independent test (usher)

**How it showed.** etcd's three machines came back on empty disks, ten seconds before the other nodes. Until one of those had joined, `status ID` said "there is no job" of a done job and exited 2, a running `wait` exited 2, and the cluster was healthy with no jobs. That is against P144, P27, P43 and P175. The jobs then returned.

It also showed once in about forty trials in which the other nodes never stopped, and were reachable throughout. That lasted 3 s, and ended a `wait`. A node that has been led looks for a new etcd only every 3 s, and 250 ms more for each place in line.

**Cause.** `Coordinator::look_around` (src/control/coordinator/coordinator.cpp) stops gathering 1.5 s after the last join, also in an etcd that has only just been founded. Only a move makes it await anyone ([ops-03](bug-ops-03-a-done-job-is-denied-after-a-move.md)). An empty etcd cannot tell its first start from a later one, so no wait closes this for nodes that are very late. A client that has already seen the job can tell.

**Fix, in part.** A `wait` tells the coordinator that it has seen its job. A deleted job keeps its record, so an etcd without one has lost it, and `wait` goes on. A coordinator with no job at all denies none in its first 5 s, by when running nodes have found it. `tests/unit/control/arrivals_test.cpp` shows both.

**What stays.** Empty disks with the same cluster file are, byte for byte, a new cluster. No program can tell that later nodes will bring jobs, so `status ID` and health are wrong until one comes.

**Cost.** A new cluster takes up to 5 s to say that there is no such job. A `wait` for a job that has lost every disk lasts until its timeout, and says why.

The simulator's judge used to learn of a forgotten job from the denial that `wait` got. It now also looks in the registry when a trial stalls, and `Planted.AForgottenJob` passes unchanged.

**Fix in 0.14.0.** [The disk list](../the-disk-list.md). Empty disks wait for `begin`, and deny nothing until then. The wait of 5 s is gone.
