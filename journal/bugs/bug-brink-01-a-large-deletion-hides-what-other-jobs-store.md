# brink-01: after a large deletion, a cancelled job reads short, and exits 0

- Class: wrong answer
- State: fixed in part: the read is whole, but news still waits behind a large deletion, so `cancel` and `submit` may exit 1
- Test: `tests/unit/control/marks_test.cpp`, `Marks.AReaderAwaitsLivingNodesThatHaveNotBeenHeardSinceTheJobStopped`; `tests/bugs/brink-01-a-large-deletion-hides-what-other-jobs-store.py`
- Found by: an independent test

**How it showed.** With no fault, a done job of 200,000 shards was deleted from three nodes of four, while a second job ran. That one was then cancelled, with exit 0.
`read` gave about half of its stored records, with exit 0 and no warning. Eleven seconds later the same `read` gave them all (P44, P48).
Without the fourth node, which held nothing of the large job, `read` gave no record at all, and `cancel` exited 1 after 12 s with "no disk has noted that".

**Cause.** `InventoryFeed` tells of an erased job shard by shard, 1,024 in a report, and in the order of the changes. All later news of chunks, seeds and deeds waits behind that: about a second for each 10,000 shards of a node, and longer where beats are slower.
`Nodes::on_inventory` leaves a node `ready` while its deltas are incomplete, and this is no backlog. So `Desk::locate_chunks` gives its old catalog as confirmed and whole.

**Fix.** A reader of a stopped job waits until every living node has told all that it had when the job stopped, as done and `drain` do. After a minute it exits 1.

**Cost.** A read just after `cancel` may wait a beat, or until a silent node is found absent.

**What might mend the rest.** Tell of an erased job in one entry.
