# durable-23: a full etcd never recovers

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_a_full_etcd_is_relieved`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** At its quota etcd took no write, not even `delete` or a new lead, and never would again.

**Cause.** Only seeds were bounded, and nothing lowered etcd's alarm.

**Fix.** The definitions of all jobs may have 5 GiB together
(`Jobs.DefinitionsThatWouldFillTheRegistryAreRefusedUntilAJobIsDeleted`). Those that 0.4.0 stored are not counted, so
the quota is now 9 GiB, which leaves room to delete them. Whoever is refused a write for lack of space has etcd
compacted and defragmented, and lowers the alarm. It was tried only with a small quota.

**Cost.** A job's record has a new field. Submissions beyond 5 GiB are refused until a job is deleted.
