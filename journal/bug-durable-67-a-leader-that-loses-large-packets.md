# durable-67: one machine that loses large packets stops the cluster, if it has etcd's leader

- Class: hang or crash
- State: fixed
- Test: `tests/faults/test_partitions.py::test_the_machine_of_etcds_leader_loses_large_packets`
- Found by: an independent tester of the core

**How it showed.** With packets over 1,400 bytes dropped at one machine of five, as by a wrong MTU, no job was accepted in 150 s.

**Cause.** Raft's heartbeats are small, so the leader kept its office, while no larger entry got through.

**Fix.** Every 10 s the leader's node makes an empty write of 12 KiB. If that fails, and a small one then fails too with nothing committed meanwhile, it pauses its member for 5 s, and the others choose another leader.

**Cost.** 12 KiB more in etcd's log every 10 s. A leader whose followers all stall for 10 s is paused for 5 s more. The members of `up` share a machine, and are not tried.
