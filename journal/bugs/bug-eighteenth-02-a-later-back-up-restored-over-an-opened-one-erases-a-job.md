# eighteenth-02: a later back-up, restored over an opened one, erases a job

- Class: lost data
- State: fixed
- Test: `tests/system/test_backups.py`
- Found by: an independent test (eighteenth)

**How it showed.** A back-up was opened, and kept a job that its original had deleted. A later back-up of one of the original's folders was then copied over a folder of the running cluster. Within seconds the job was erased from every disk, against P243 and P253. Without `deleted.jobs` in the copy, it stayed. 0.11.0 does the same.

**Cause.** Notes of deletions are sealed by the id that both clusters share (src/store/paper_files.cpp), and `Papers::load_burials` obeys any that appear. The fix of [audit-04](bug-audit-04-a-folder-of-the-original-erases-a-job-from-its-opened-back-up.md) marks folders, and not notes. The mark stays when files are copied in, so a restart or a move would take that folder too.

**Fix.** Notes are sealed with the id and the opening, so a note counts only in the cluster that wrote it. [The design](../independent-back-ups.md).
