# tidemark-04: a repeated `backup` rereads its files from memory

- Class: lost data
- State: fixed
- Test: `tests/system/test_backups_hold.py::test_a_repeat_drops_each_file_from_the_cache_before_it_rereads_it`
- Found by: an independent test

**How it showed.** A block of a pack was spoilt on its device. `backup` said "already there", and exited 0. After the job was deleted and the file system mounted again, `restore` failed (P381). If it was mounted again before the second `backup`, that mended the file. 0.16.0 rereads nothing.

**Cause.** From reading: `scrub` reads through `Place::read`, which does not drop a file's pages first, as the nodes' checks do. Each repeat also keeps those pages in use.

**Fix.** `Place::read` drops a file's pages before it reads them. The independent script, which spoils a loop device, then passed. The test that replaces it needs no device, and checks the order of the system calls.

**Cost.** `backup` and `restore` read a folder at the speed of its device. That was not timed.
