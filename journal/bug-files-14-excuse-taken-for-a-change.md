# files-14: an excuse that is not a web page fails a job as "changed"

- Class: other promise
- State: fixed
- Test: `tests/system/test_absence.py::test_an_excuse_with_an_etag_is_not_a_changed_object`

**How it showed.** An independent review suspected it. One answer of plain text or JSON, with status 200 and an ETag, failed the job.

**Cause.** Only `text/html` was known for an excuse.

**Fix.** Text, JSON or XML with status 200, and not of the size of the object, is asked for again.

**Cost.** On a server that ignores ranges and calls its winds text, an object that changes its size pauses the job, where it failed it.
