# hunch-02: `restore` revived a deleted job if its note could not be read

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_backups_hold.py::test_notes_that_are_unreadable_or_damaged_revive_no_job`; `tests/unit/control/histories_test.cpp`, `Histories.NotesThatCannotBeReadAreNotTakenForNone`
- Found by: an independent test

**How it showed.** The copied folders' only `deleted.jobs` gave EIO. The job came back, with exit 0.

**Cause.** `CopiedFolders::open` took the error for no notes.

**Fix.** A job that no readable note deletes is restored only if it is named, and otherwise `restore` exits 1. The same mistake was in a new etcd, in `move`, and in a note with one damaged byte: see [damage is not absence](../damage-is-not-absence.md).
