# old-back-up-notes: notes from a back-up that 0.13.0 opened count in the original

- Class: lost data
- State: fixed in part: not if `deleted.jobs` is copied without the folder's mark
- Test: `tests/system/test_old_notes.py::test_files_of_a_backup_that_0_13_0_opened_erase_no_job_of_a_running_original`. For the rest, `test_nor_do_its_notes_alone`, expected to fail
- Found by: an earlier review, which only recorded it

**How it showed.** The files of such a back-up were copied into a folder of the original, and a job that only the back-up had deleted was erased. The tests make those files with this version, and the seal and the mark's name of 0.13.0.

**Cause.** 0.13.0 sealed both clusters' notes alike. Only a starting node looked for the other's mark.

**Fix.** A running node reads no new notes while that mark lies in its folder.

**What stays.** Without the mark, the file has the very bytes of a true deletion that etcd has lost. A new seal for every original would tell later copies apart. But every folder of every cluster would have to be resealed once, also on a full disk (see [full-old-back-up](bug-full-old-back-up-no-room-to-reseal.md)), and a mistake there revives jobs. That was designed, and not built. Start such a back-up once with a later version before you copy from it.
