# last-01: `delete` and `drain` count void notes, and a deleted job returns

- Class: wrong answer
- State: open
- Test: `tests/bugs/last-01-void-notes-count-and-a-deleted-job-returns.py`, `tests/bugs/last-01-new-machines-bring-back-a-deleted-job.py`
- Found by: an independent test

**How it showed.** A `restore` found its job already there, and the job was later deleted. One node had missed the restore and another the deletion, or new machines replaced those that had noted it. Then etcd's machine was lost, and after `move` the job was back (P45, P144). 0.16.0 does not have this bug.

**Cause.** [A note takes its number from its node's own deed](../a-restore-outranks-older-notes.md). A node with an old deed, or none, writes a void note, and nothing raises it. `delete` and `drain` count such notes as copies.

**Why it is open.** No fix has been tried. Not to count void notes would hold up `delete` for ever where too few nodes have the deed. The number has to travel with the tombstone and the bulletin, which is the option that the design passed over. The fix that brought this bug stays, since without it a confirmed job was erased (tidemark-01, 02 and 05).
