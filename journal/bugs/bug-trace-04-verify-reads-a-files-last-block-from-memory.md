# trace-04: `verify` and the reading back of new chunks take a file's last block from memory

- Class: lost data
- State: fixed
- Test: `tests/bugs/test_open_bugs.py`, `test_a_fixed_bug_stays_gone`
- Found by: an independent test

**How it showed.** One of two disks flipped a bit of every chunk that was written to it. A small job was done, and `verify` exited 0 with "0 damaged" (P37, P200). Its wind was deleted, as `docs/on-trust.md` allows after that. One lost copy then destroyed the job. With `sync` before it, `verify` finds the damage.
After that damage had been found, three more small jobs of three were done on the same disk, which never got its `garbles` (P34, P430).

It hides only the last block of each file, until the kernel writes that back: up to half a minute. That is all of a tiny job, and the end of the newest chunk of any other. By reading, `drain` rereads its new copies in the same way (P427).

**Cause.** From reading: the mark that follows each sync is not synced, so the page that it shares with the chunk's end is dirty. `drop_from_cache` gives `POSIX_FADV_DONTNEED`, which starts writing such a page, and keeps it. The read then never reaches the disk.

**Fix.** The range is written and awaited before it is dropped from the cache.
