# hunch-07: an edit among over 32,768 files pauses a job for good

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_wind_copies.py::test_an_edit_among_very_many_files_fails_the_job`
- Found by: an independent test of 0.16.0

**How it showed.** The job blamed a copy that did not exist, and never ended.

**Cause.** So many files shared one edition, and their file system's number was spoilt to make that work.

**Fix.** That sharing is deleted. The finder's wind of 300 MB now has checksums and fails for its bytes, which that script takes for no verdict. So the test has a wind too large for them.

**Cost.** None in the job's size, since each file had a number anyway.
