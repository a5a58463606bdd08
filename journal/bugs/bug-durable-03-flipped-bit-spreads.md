# durable-03: one flipped bit in etcd's leader is copied to every member

- Class: lost data
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_a_damaged_leader_is_not_copied_but_replaced`
- Found by: the independent review of durability and etcd in 0.4.0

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

**Review.** An independent review damaged one member's files at random before a stop of all (flipped bits in pages, revisions
and counters; files cut short, missing or old), and flipped revisions in a running leader. It found three holes, now mended.

- A flipped bit in the revision under which an entry is filed was copied with the greatest log. All seals held, so the old data
  went, and all three members then crashed at every start. A file that was cut short could not be sent, and there was never a
  quorum. The frame of a stopped member's database is now checked, and a malformed one counts as a lost disk if most members are
  sound (`test_a_malformed_database_is_not_copied_though_its_log_is_the_greatest`). That reads the head of each entry once
  before a start without a quorum. If another disk is old as well, a write that only the malformed member still had is lost to etcd.
- Of two members that differed in what no seal covers, the leader was copied, and the two then outvoted the sound one. The
  data of the member that rejoins now decides (`test_of_two_that_differ_in_what_no_seal_covers_the_sound_one_prevails`); if it
  has none, the leader still prevails. A leader that could be compared with nobody is copied only after 15 s.
- A second restart removed `data.old`, though its copy had never been checked. It is now kept within the next `data.old`, if
  there is room (`Etcd.OldDataOutlastsCopiesThatWereNeverChecked`).
