# tidemark-04: a repeated `backup` rereads its files from memory

- Class: lost data
- State: open
- Test: `tests/bugs/tidemark-04-a-repeated-backup-rereads-from-memory.py`
- Found by: an independent test

**How it showed.** A block of a pack was spoilt on its device. `backup` said "already there", and exited 0. After the job was deleted and the file system mounted again, `restore` failed (P381). If it was mounted again before the second `backup`, that mended the file. 0.16.0 rereads nothing.

**Cause.** From reading: `scrub` reads through `Place::read`, which does not drop a file's pages first, as the nodes' checks do. Each repeat also keeps those pages in use.

**Why it is open.** No fix has been tried.
