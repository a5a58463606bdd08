# void-notes: a note from before a restore ends the job in three more places

- Class: lost data
- State: fixed
- Test: `tests/system/test_void_notes.py::test_a_void_note_leaves_no_job_out_of_a_copy_of_the_folders`; `tests/unit/control/histories_test.cpp`, `Histories.OldNotesThatAreAloneWithAnOldEtcdEraseNoRestoredJob`
- Found by: two leads of an independent test, and a search for the same mistake

**How it showed.** One folder noted a deletion that a later `restore` had outranked.

- `restore FOLDER` left the job out, with a warning and exit 0.
- `move --backup --drop` erased it.
- etcd went back to before the restore while only such folders were present, and the others were forgotten. When those returned, they erased the job. Without `forget`, the cluster waits for them and is safe. This one was shown in the simulator only.

**Cause.** The first two read notes without their numbers. In the third, the note became a tombstone, and a tombstone ended every restore.

**Fix.** Both commands compare a note's number with the deeds'. A tombstone that was made from notes says so, and [spares a later restore](../a-restore-outranks-older-notes.md).
