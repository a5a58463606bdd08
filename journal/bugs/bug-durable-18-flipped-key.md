# durable-18: one flipped bit in a key makes the cluster deny a done job

- Class: lost data
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_up_replaces_a_member_that_has_a_damaged_key`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** A coordinator that happened to ask the damaged member said that there was no such job. promises-05
has the same cause.

**Cause.** The seal covered only the value, and one member's word was taken that a key was absent.

**Fix.** The seal covers the key. A range is read from two members at one revision, and the sound entries of both count
(`Etcd.AFlippedBitInAKeyNeitherHidesAnEntryNorInventsOne`). The member is replaced as in durable-03. Entries of 0.4.0
are still read, and a flipped key among them is outvoted.

**Cost.** Format: 0.4.0 cannot read entries that this version has written. The list of jobs and a job's definition are
read twice, which takes up to 4 s longer if no second member can be reached.
