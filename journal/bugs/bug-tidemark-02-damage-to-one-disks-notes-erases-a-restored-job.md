# tidemark-02: two damaged bytes on one disk erase a job that `restore` confirmed

- Class: lost data
- State: fixed
- Test: `tests/unit/control/histories_test.cpp`, `Histories.ANoteThatDamageBringsBackSparesAJobThatARestoreHasFound`
- Found by: an independent test

**How it showed.** A forgotten node had woken, and taken back its note of a job that `restore` had found. Then two bytes of that line were damaged. Within seconds the job was erased from every disk, though etcd and all its copies were sound (P33, P381, P146). With one damaged byte it stayed. 0.16.0 takes no note back, and erases the job as the node wakes.

**Cause.** The old note stays in the file for good, and `burials_in` passes over a damaged line. The node has the current list by then, so the note looks new, and one node's note outranks etcd.

**Fix.** A note now says itself which restore its deletion followed. One that damage brings back is still void, and is taken back again. The costs are in [the design](../a-restore-outranks-older-notes.md).
