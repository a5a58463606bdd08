# record-05: the member of etcd that joins the other two is called safe to stop

- Class: other promise
- State: open
- Test: `tests/bugs/record-05-drain-takes-the-member-that-joins-the-other-two.py`, expected to fail
- Found by: an independent test (record)

**How it showed.** With one link cut between two of etcd's three members, `drain` calls the third safe to stop. Stopping it takes the quorum.

Promises: P227 and P173 (`drain` exits 1 if etcd's quorum would not stay; nodes that it calls safe may be destroyed at once), P16.

The cluster works and is called healthy with that link cut. Once the drained node is stopped, no job is taken or advances.

**Cause.** `members_among` and `call_roll` (src/cli/departures.cpp) count the members that serve a read now. Both do, but only through the
leader, which is the one that leaves. Nothing asks whether those that stay reach each other.

**Fix.** None yet. The plan is to ask whether the members that stay reach each other.
