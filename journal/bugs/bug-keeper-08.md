# keeper-08: `up` takes a damaged member of etcd for another cluster's

- Class: other promise
- State: open
- Test: `tests/bugs/keeper-08-up-takes-a-damaged-member-for-a-stranger.py`, expected to fail
- Found by: an independent test (keeper)

**How it showed.** Row known-48. With one member's small files emptied, `up` exits 2, blames another cluster, and starts nothing.

One of etcd's three members has its label, certificates and database cut to nothing. The other two are sound. In the control only
its database is emptied, and it is replaced.

Promises: P142 (a damaged member is replaced from sound ones), P38, P51.

**Cause.** without a label, EtcdMember::check_folder (src/deploy/etcd/member.cpp) takes any other bytes in certificate.pem, even none,
for another cluster's.

**Fix.** None yet. The plan is to mend the function that the cause names.
