# audit-04: a folder of the original erases a job from its opened back-up

- Class: lost data
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_no_folder_goes_between_a_cluster_and_its_opened_backup`
- Found by: an independent test (audit)

**How it showed.** A done job was backed up, and then deleted by mistake. The back-up was opened on other machines, and served the job. One machine of the original was then started with the new cluster file and its usual `--data`.
It joined, and within seconds the job was erased from every disk, against P186, P253 and "the two clusters are then independent". Opening had used the back-up up, so no copy was left.

**Cause.** `move --backup` keeps the cluster's id, which seals the notes of deletions, and only raises its generation. So `enter_generation` (src/deploy/generation.cpp) takes a folder of the original for one that is late for a move.
The new cluster file does not say that it is a back-up's, though all the folders that belong to it were marked as it was written.

**Fix.** `move --backup` draws an id for the opening. It goes into the cluster file, which later moves keep, and into the name of an empty file in each data folder (src/deploy/opening.cpp). A node, and `move --data` without `--backup`, refuse a folder that has data and not that mark. The original refuses a folder of the back-up likewise.
The generation's mark would not do. It is a subfolder, which a copy of a folder may leave out, and after a further move without `--data` the back-up's own folders are as late as the original's.

**Cost.** A new key in the cluster file, and a new file in the folders of an opened back-up. A copy that was taken before the opening is refused too, since nothing tells it from a folder of the original. So is a folder that was wiped, marks and all, under a running node that went on writing to it. `move --backup` takes either.

**Not covered.** A back-up that 0.12.0 or before opened has no mark, and neither has one that `up --backup` opened, whose folders no operator deals out.
