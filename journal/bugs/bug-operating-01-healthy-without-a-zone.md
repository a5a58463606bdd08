# operating-01: after a stop of all, a cluster that lacks one of its two zones is called healthy

- Class: other promise
- State: fixed
- Test: `tests/system/test_departures.py::test_a_zone_that_is_not_back_after_a_stop_of_all_is_unhealthy`
- Found by: an independent review, before any release

**How it showed.** Four nodes in two zones were killed, as by a power cut, and only one zone came back. Every copy was then in that zone, and `status` had no warning. Before the stop, the same loss had one.

**Cause.** etcd keeps only the nodes' addresses. Their zones pass from one coordinator to the next in memory, and health left out absent nodes that had none.

**Fix.** Where the living name a zone, an absent node of which nothing is known counts as one of another.

**Cost.** A cluster that only ever had one named zone gets the warning too, until that node is started or forgotten. `forget --zone` still does not find such nodes; `forget --absent` does.
