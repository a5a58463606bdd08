# user-12: some files are taken by only one of two readers

- Class: other promise
- State: open
- Test: `tests/bugs/user-12-files-that-only-one-reader-takes.py`, expected to fail
- Found by: an independent test (user)

**How it showed.** A file as people save it is read by one part of the program, and refused by another.
- A job file with a byte order mark, as Windows editors and PowerShell write, runs from the command line.
  `tw.reference(job, seeds=...)` refuses it with "Invalid statement (at line 1, column 1)", where nothing wrong can be seen.
- A seed file may have 02.01.2020 06:00, 2020/01/02 06:00 or 2 Jan 2020 06:00, as spreadsheets save dates.
  In a table of receptors the same times "cannot be read".

Promises: P52, P70, P312.

**Cause.** python/tidewright/job_file.py, _load(), is a second reader of job files. src/job/release_table.cpp, Rows::keys(), does not use readings_of().

**Fix.** None yet. The plan is to mend the function that the cause names.
