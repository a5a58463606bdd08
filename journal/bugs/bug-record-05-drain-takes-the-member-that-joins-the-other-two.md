# record-05: the member of etcd that joins the other two is called safe to stop

- Class: other promise
- State: fixed
- Test: `tests/faults/test_names_and_links.py`, `test_the_member_that_joins_the_other_two_is_not_safe_to_stop`
- Found by: an independent test (record)

**How it showed.** With one link cut between two of etcd's three members, `drain` calls the third safe to stop. Stopping it takes the quorum.

Promises: P227 and P173 (`drain` exits 1 if etcd's quorum would not stay; nodes that it calls safe may be destroyed at once), P16.

The cluster works and is called healthy with that link cut. Once the drained node is stopped, no job is taken or advances.

**Cause.** It counted the members that serve reads, which they did through the one that was to leave.

**Fix.** `drain` gives the lead of etcd to each member that stays in turn, until a majority of those follow it. If none does, it exits 1 and names the network.

**Cost.** Draining the node of the leader of etcd causes one orderly election, in place of the one that stopping it would.
