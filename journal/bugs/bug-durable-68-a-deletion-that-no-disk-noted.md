# durable-68: `delete` is acknowledged though no disk has noted it

- Class: other promise
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Deeds.ADeletionIsAcknowledgedOnlyOnceADiskHasNotedIt` and `Deeds.ADeletionIsNotedInTheRoomThatItMakes`
- Found by: an independent review of the documents against the list of promises

**How it showed.** One node was away, and the others' disks were full or failing. `delete` succeeded. Then etcd was lost, and the job came back for good from the absent node's deed.

**Cause.** The coordinator waited for the job's files to go, for 3 seconds at most, and not for the note. A full disk makes the note only some seconds after it has made room. A note whose sync had failed also counted once it was read back from the page cache.

**Fix.** Each report says up to which version of the bulletin the node's notes are synced. `delete` waits 3 seconds for two such disks, and is acknowledged only with one. Files are erased regardless, so a full cluster gains room, notes the deletion in it, and then acknowledges.

**Cost.** Eight bytes in each report, so nodes of 0.7.0 cannot take part. On disks with no room at all `delete` takes up to 5 seconds more. If no disk can be written it exits 1, though the job is deleted in etcd.

**Review.** An independent tester found that `delete` then failed if all the free room was what nodes spare for etcd, where the note had never been tried. A note may now use that room. `Deeds.OrInTheRoomThatIsSparedForEtcd` shows it. After a `delete` that failed, a second one says that there is no such job, whether or not the note has been made.
