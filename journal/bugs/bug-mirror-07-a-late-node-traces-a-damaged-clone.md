# mirror-07: a node that joins late traces a damaged clone of the wind

- Class: wrong answer
- State: open
- Test: `tests/bugs/mirror-07-a-late-node-traces-a-damaged-clone.py`
- Found by: an independent test

**How it showed.** A wind of over 2 GiB lay on a disk image. A node joined after `submit` with a clone that had a stretch of zeros. The job was done and passed `verify`, with 1,401 of 5,000 ends wrong (P2, P97). Two squashfs images of different winds did the same. [Checking copies](../checking-copies.md) foresees it, but `docs/reading.md` says that such a node reads no copy. 0.16.0 has it too.

**Cause.** `submit` knows a local file by its boot and device too, but `FileStore::check` goes by the inode and ctime alone, which a clone keeps.

**Why it is open.** No fix has been tried.
