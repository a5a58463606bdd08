# last-01: `delete` and `drain` count void notes, and a deleted job returns

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_void_notes.py`; `tests/unit/control/histories_test.cpp`, `Histories.NodesThatMissedARestoreKeepTheDeletionThatFollowedIt`, `Histories.ADeletionLearnsOfTheRestoreThatItFollowed`
- Found by: an independent test

**How it showed.** A `restore` found its job already there, and the job was later deleted. One node had missed the restore and another the deletion, or new machines replaced those that had noted it. Then etcd's machine was lost, and after `move` the job was back (P45, P144). 0.16.0 does not have this bug.

**Cause.** [A note takes its number from its node's own deed](../a-restore-outranks-older-notes.md). A node with an old deed, or none, writes a void note, and nothing raises it. `delete` and `drain` count such notes as copies.

**Fix.** The tombstone has the number, and the bulletin takes it to every node. A note with a higher one raises the tombstone, which also mends those of 0.17.0 while one sound note is left.

**Cost.** A starting node notes no deletion until it has read its deeds.
