# forgotten-note: a forgotten disk's note erased a job that `restore` had confirmed

- Class: lost data
- State: fixed
- Test: `tests/unit/control/histories_test.cpp`, `Histories.AForgottenDisksNoteSparesAJobThatARestoreHasFound`; `tests/system/test_backups_hold.py::test_a_move_takes_back_a_note_from_before_a_restore`
- Found by: an earlier review, which only recorded it

**How it showed.** A deleted job returned from disks that had missed that, once the others were forgotten. `restore` said "already there". A forgotten disk came back, and the job was erased.

**Cause.** Any note outranked any deed.

**Fix.** The job's record and deeds now say when a restore confirmed it, and older notes are taken back: [a restore outranks older notes](../a-restore-outranks-older-notes.md).

**Cost.** A restore that finds its job writes the record and its deeds once more.
