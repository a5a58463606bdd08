# unchecked-back-up: a repeated `backup` exited 0 over rotten files

- Class: lost data
- State: fixed
- Test: `tests/system/test_backups_hold.py::test_a_repeat_mends_rotten_files_or_fails`
- Found by: an earlier review, which only recorded it

**How it showed.** One bit was flipped in a back-up's file. `backup` said "already there". Once the job was deleted, `restore` failed.

**Cause.** `backup` went by names and sizes.

**Fix.** Whatever was there before is proven as `restore` would prove it (`src/backup/scrub.cpp`). A bad file is fetched again, and replaced under its name. For a job that is not being backed up, it is named, and `backup` exits 1. A job's first copy is proven as it is written, and not reread.

**Cost.** A repeat reads the whole back-up, through the client alone, since a node may see another copy at that path. 270 MB in the page cache took 0.08 to 0.34 s, against 0.01 to 0.04. From a bucket that is a full download.
