# files-24: a picture, or a redirect to a plain file, fails a job as "changed"

- Class: other promise
- State: fixed
- Test: `tests/system/test_absence.py::test_an_excuse_with_an_etag_is_not_a_changed_object`, `tests/system/test_absence.py::test_nor_is_a_plain_file_to_which_a_busy_server_redirects`
- Found by: a developer, trying to break the fix of files-14

**How it showed.** A busy server answered once with a picture, or redirected to a note that it served in ranges. The job failed.

**Cause.** An excuse was known only as text with status 200.

**Fix.** A picture of another size is asked for again. So is anything of another size behind a redirect that does not keep the object's name.

**Cost.** Behind such a redirect, an object that changes its size pauses the job, where it failed it.
