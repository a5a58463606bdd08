# tidemark-01: a note that is read late erases a job that `restore` confirmed

- Class: lost data
- State: fixed
- Test: `tests/unit/control/histories_test.cpp`, `Histories.ANoteThatIsReadLateSparesAJobThatARestoreHasFound`
- Found by: an independent test

**How it showed.** A deleted job had returned, after etcd was lost and the disks with its note were forgotten. `restore` said "already there". A forgotten node woke, and for a few seconds reads of its `deleted.jobs` gave EIO. Once they worked, the job was erased from every disk (P381, P370, P146). With no such error it stayed. 0.16.0 erases it even without the error ([forgotten-note](bug-forgotten-note-an-old-note-erases-a-job-that-restore-found.md)).

**Cause.** From reading: a note is dated by its node's present list of disks. `DiskTracker::spread` holds the new list back from a node with void notes, but not from one with `has_unread_notes`. The job was also erased, in one trial, when the file was moved away for those seconds (P145). That sets no flag.

**Fix.** A note now says itself which restore its deletion followed, so when it is read no longer matters. The disk list dates nothing. The costs are in [the design](../a-restore-outranks-older-notes.md).
