# audit-04: a folder of the original erases a job from its opened back-up

- Class: lost data
- State: open
- Test: `tests/bugs/audit-04-a-folder-of-the-original-erases-a-job-from-its-opened-back-up.py`
- Found by: an independent test (audit)

**How it showed.** A done job was backed up, and then deleted by mistake. The back-up was opened on other machines, and served the job. One machine of the original was then started with the new cluster file and its usual `--data`.
It joined, and within seconds the job was erased from every disk, against P186, P253 and "the two clusters are then independent". Opening had used the back-up up, so no copy was left.

**Cause.** `move --backup` keeps the cluster's id, which seals the notes of deletions, and only raises its generation. So `enter_generation` (src/deploy/generation.cpp) takes a folder of the original for one that is late for a move.
The new cluster file does not say that it is a back-up's, though all the folders that belong to it were marked as it was written.
