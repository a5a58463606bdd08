# files-14: an excuse that is not a web page fails a job as "changed"

- Class: other promise
- State: fixed
- Test: `tests/system/test_absence.py::test_an_excuse_with_an_etag_is_not_a_changed_object`, `tests/system/test_kept_wind.py::test_so_does_an_excuse_in_json_for_one_of_its_documents`
- Found by: an independent review, by reading

**How it showed.** An independent review suspected it. One answer of plain text or JSON, with status 200 and an ETag, failed the job.

**Cause.** Only `text/html` was known for an excuse.

**Fix.** Text, JSON or XML with status 200, and not of the size of the object, is asked for again.

**Cost.** On a server that ignores ranges and calls its winds text, an object that changes its size pauses the job, where it failed it.

**Review.** An independent review tried an excuse in JSON for a Zarr store's documents. One for `.zattrs` failed the job as changed. Attributes that do not name the array's dimensions now pause it.
