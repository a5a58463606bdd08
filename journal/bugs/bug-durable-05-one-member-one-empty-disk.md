# durable-05: with one member of etcd, one empty disk forgets every job

- Class: lost data
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Deeds.NodesThatStayUpGiveANewOrOlderRegistryAllThatItLacks`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** Of two nodes, the one that ran etcd came back with an empty disk. It founded a new registry, and the done job on the other node was denied.

**Cause.** As for durable-28. Besides, the node that had stayed up kept the old registry's epoch and ids.

**Fix.** The new registry gets the job from the other node's deed (durable-28), once that node has begun again (durable-06). Its lost copies are then made again.

**Cost.** None beyond those two.

**Review.** An independent review tried, in simulation, registries that were founded anew under two to seven nodes, with an empty or old disk besides. What it found is under durable-06 and durable-28.
