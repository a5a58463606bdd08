# tidemark-05: a note of nodes that were only away erases a job that `restore` confirmed

- Class: lost data
- State: fixed
- Test: `tests/unit/control/histories_test.cpp`, `Histories.NotesOfNodesThatWereOnlyAwaySpareAJobThatARestoreHasFound`
- Found by: an independent test

**How it showed.** A job was deleted while two of five nodes were away. etcd's only member then started on an old copy of its folder, with those two, so the job was back. `restore` said "already there". The other two nodes returned, and the job was erased (P381, P370, P146). If they were forgotten before the `restore`, it stayed. 0.16.0 erases it even then.

**Cause.** From reading: a note is void only if its node's list of disks is older than the one at the restore. `Desk::judge_copy` affirms the job with the list that is there, and issues no new one. Nodes that were away have that very list.

**Fix.** Every restore that finds its job gives it a higher number than any that a note can have, whatever the disk list is. The costs are in [the design](../a-restore-outranks-older-notes.md).
