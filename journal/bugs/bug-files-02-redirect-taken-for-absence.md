# files-02: a redirect makes Zarr chunks count as absent

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_a_redirect_to_something_else_is_no_proof_that_a_chunk_is_absent`
- Found by: the independent review of the reading of winds in 0.4.0

**How it showed.** A few requests of `submit` were sent to `/maintenance/`, and the job was `done` with fill values for those chunks.

**Cause.** Any answer below 500 whose last URL ended in `/` was taken for a folder, and a 404 counted wherever a redirect had led.

**Fix.** A folder is the name asked for and a slash. A 404 counts only if the redirect kept the object's name. Anything else is asked for again, and then refused.

**Cost.** A server that reports absence only by a redirect to an error page cannot serve Zarr.
