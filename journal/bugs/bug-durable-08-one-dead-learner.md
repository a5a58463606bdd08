# durable-08: with five members, one dead learner costs each later restart its vote

- Class: lost data
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_of_five_one_that_is_lost_while_it_rejoins_keeps_no_other_out`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** A machine was lost while it rejoined. Each member that restarted gave up its seat and never got one,
until the cluster was down. promises-01 has the same cause.

**Cause.** etcd allows one learner. The seat was given up before that was looked at, and only its own node ever removed
a learner.

**Fix.** A member keeps its seat while another is a learner. It removes that one after 4 s if it does not answer, and
after two minutes if it does. Of five members, only the holder of a short lease changes the seats.

**Cost.** With five members, a rejoin waits 4 s while another member has no seat.
