# old-back-up-notes: notes from a back-up that 0.13.0 opened count in the original

- Class: lost data
- State: fixed in part: not if `deleted.jobs` is copied before 0.18.0 has once heard all of the original's disks
- Test: `tests/system/test_notes_of_0_13_0.py`; `tests/system/test_old_notes.py::test_files_of_a_backup_that_0_13_0_opened_erase_no_job_of_a_running_original`; `tests/unit/control/histories_test.cpp`, `Histories.ANoteOfABackUpThatAnOldVersionOpenedEndsNoJobButATrueOneDoes`. For the rest, `test_nor_do_its_notes_alone`, expected to fail
- Found by: an earlier review, which only recorded it

**How it showed.** The files of such a back-up were copied into a folder of the original, and a job that only the back-up had deleted was erased. The tests make those files with this version, and the seal and the mark's name of 0.13.0.

**Cause.** 0.13.0 sealed both clusters' notes alike. Only a starting node looked for the other's mark.

**Fix.** A running node reads no new notes while that mark lies in its folder.

Only jobs of 0.13.0 or before can be in such a back-up. Once every listed disk has told its notes, the coordinator gives each such job the lowest [number of a restore](../a-restore-outranks-older-notes.md). Notes without a number are then void for it, and its own deletion has that number. So no folder needs resealing, as an earlier design did.

**Cost.** One write to etcd for each such job, and one page in each of its deeds. A true note on a disk that was forgotten before then no longer ends the job when the disk returns.

**What stays.** Until then, the copied file has the very bytes of a true deletion that etcd has lost, which must hold (P144). No program can tell the two apart.
