# surge-01: one cut link keeps a restarted node out

- Class: other promise
- State: fixed
- Test: `tests/sim/stories/overload_test.cpp`, `Overload.ANodeThatHasHadNoPulseIsCalledRoundACutLink`
- Found by: an independent test

**How it showed.** One of five nodes started during a partition, in which it reached only etcd. All its links were then mended but that to the gatherer of its group. It stayed absent for as long as that one was cut, though it reached the coordinator and all others (P17, P149, P50). 0.16.0 does not have this: there the node is back in about a second.

**Cause.** By reading: the node is let in through etcd, and is absent three seconds later. `Nodes::relay_for` calls a silent node only through its gatherer. Since 3dd9e7a3, `Reachability::look_at` seeks no way round to an absent node that has not called, since "one that lives looks for its own way". But a node that has had no pulse has no number, and sends no report. It asks etcd again, and `Nodes::let_in` passes over an incarnation that it knows.

**Fix.** Every other call to an absent node goes through another node than its gatherer.
