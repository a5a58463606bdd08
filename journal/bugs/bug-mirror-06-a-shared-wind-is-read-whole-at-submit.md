# mirror-06: `submit` reads a shared wind whole if a node mounts it in another way

- Class: other promise
- State: open
- Test: `tests/bugs/mirror-06-a-shared-wind-is-read-whole-at-submit.py`
- Found by: an independent test

**How it showed.** One node saw the very same files through an overlay, or with the type of NFS preloaded, as a client of the submitting machine would. `submit` read all 3 GiB, of which the job needed 1 MiB, and nothing bounds that. `docs/reading.md` charges only jobs that have copies. 0.16.0 does not have it.

**Cause.** `identity_of_file` mixes in the boot and the device unless the type of the file system is on one of two lists. So an NFS server differs from its clients, and so do all the machines on an unlisted shared file system.

**Why it is open.** No fix has been tried.
