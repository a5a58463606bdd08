# durable-67: one machine that loses large packets stops the cluster, if it has etcd's leader

- Class: hang or crash
- State: fixed
- Test: `tests/faults/test_partitions.py::test_the_machine_of_etcds_leader_loses_large_packets`
- Found by: an independent tester of the core

**How it showed.** With packets over 1,400 bytes dropped at one machine of five, as by a wrong MTU, no job was accepted in 150 s.

**Cause.** Raft's heartbeats are small, so the leader kept its office, while no larger entry got through.

**Fix.** Every 10 s the leader's node exchanges a large request and a large answer with the others. If that fails with too many for a quorum, it pauses its member for 5 s, and they choose another leader. While small writes still commit, it does so only if the others are a quorum without it.

**Cost.** Two more calls every 10 s. A leader whose followers all stall is paused for 5 s more. The members of `up` share a machine, and are not tried.

**Review.** At first the trial was a large write. An independent tester found that this could itself block etcd's log, when one member was away, and get a follower stopped that 0.6.0 left running. Nothing is written now, and a member that lags is not stopped while large packets do not reach its leader. `test_nor_does_a_link_that_loses_them_stop_two_members` has the first case.

A second tester found two costs, which stay. A deposed member lags until its links are mended, so the loss of another member then stops jobs that 0.6.0 would have gone on with. And if the members' machines block each other's client port, a sound leader is paused every 20 s.
