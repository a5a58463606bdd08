# durable-38: retired nodes whose names are slow to look up stop the cluster at its next fault

- Class: hang or crash
- State: fixed
- Test: `tests/unit/platform/resolve_test.cpp`, `Resolve.NamesThatGetNoAnswerHoldUpNoOtherAndAreAskedForOnce`
- Found by: an independent tester of the operator's tools

**How it showed.** Eight of thirteen nodes were retired and taken out of `/etc/hosts`, and the name server did not answer. When the coordinator was then killed, no node took over.

**Cause.** Asio looks all names up in turn, on one thread. Each dial of an absent node queued a look-up of 10 s, without bound, and every new connection waited behind them, also those to etcd.

**Fix.** Each name is looked up on a thread of its own, once at a time, for all who wait for it.

**Cost.** A thread for each name while it is being looked up.
