# lead-09: stale nodes vouch that a done job is not done

- Class: wrong answer
- State: open
- Test: `tests/bugs/lead-09-stale-nodes-vouch-that-a-job-is-not-done.py`, expected to fail
- Found by: an independent test (lead)

**How it showed.** Row known-55. `read` gives prefixes of a done job with exit 0, on the word of two of the cluster's four nodes.

Both nodes of a cluster are paused, two more join, and these finish the job. The new nodes and etcd then go down, and the old ones wake.
They know of two nodes only, so they pass for "all nodes but one". No disk is lost or old. In the control all four nodes were there from
the start, and `read` exits 1.

Promises: P29 (a read of a job that has been done is whole, or fails), P30, P197 (all nodes but one).

**Cause.** Client::canvass (src/client/client.cpp) takes the list of nodes from node_addresses(), that is, from the same stale nodes.
Nodes join through etcd alone, so no such list is known to be whole.

**Fix.** None yet. The plan is to answer "cannot tell" unless etcd, or every node that could know, has spoken.
