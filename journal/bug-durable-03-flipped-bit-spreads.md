# durable-03: one flipped bit in etcd's leader is copied to every member

- Class: lost data
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_a_damaged_leader_is_not_copied_but_replaced`

**How it showed.** Each restart copied the leader's file, damage and all, and removed a sound copy. In the end no job
could be read. promises-04 has the same cause.

**Cause.** Nothing compared the members, or checked a copy before the old data went.

**Fix.** The members' hashes are compared before a rejoin, after it, and every ten seconds. If they differ, all entries
are read, and a member is damaged if another has better seals, or as good and more members on its side. A damaged leader
hands over the lead before anyone copies, and a damaged member is replaced. If none is wholly sound, each entry is
written again from one that has it. Old data goes only once every seal of the copy holds. Without a quorum etcd answers
nothing, so the greatest log is still copied unread; damage that spreads so is mended from the old data
(`Etcd.OldDataMendsACopyThatIsDamagedAndOutlastsIt`). `Etcd.AFlippedBitInOneDatabaseIsNeverRead` now starts the damaged
member without the warden, which would replace it before the read.

**Cost.** A read every two seconds and a hash of each member every ten, by each node that runs etcd; at most a fiftieth
of its time, until a check takes over 12 s. A rejoin reads all entries once more. Not measured on a large database. A
member does not rejoin while it cannot reach the leader.
