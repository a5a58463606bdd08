# lost-etcd: after etcd and a listed disk are lost, all jobs wait for a person

- Class: hang or crash
- State: open
- Test: `tests/bugs/lost-etcd-and-a-disk-stop-all-jobs.py`
- Found by: a reading of the journal of 0.16.0

**How it showed.** etcd and one node's disk were destroyed. Every chunk had a living copy, but all jobs were refused until `forget --absent`. Up to 0.13.0 they came back by themselves. Nothing is lost or denied.

**Cause.** A new etcd awaits every disk on [the list](../the-disk-list.md), since one that is only late may know of a job or of a deletion.

**Why it is open.** A timer in place of the person denied a done job, and was removed. No other fix has been tried.
