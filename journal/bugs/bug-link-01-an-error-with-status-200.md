# link-01: an error with status 200 passed for an upload

- Class: lost data
- State: fixed
- Test: `tests/system/test_exports_keep_what_is_there.py::test_an_error_with_status_200_is_no_success`
- Found by: an independent test of 0.16.0

**How it showed.** A mock refused to join the parts, with `InvalidPart` under status 200. `export` exited 0, with no object or the earlier one.

**Cause.** Any body with an `<ETag>` counted as success, and that error has one.

**Fix.** An `<Error>` in the body of any write gives the reply the status that the error would have had. So `SlowDown` under 200 is waited out as throttling too. A deletion succeeds only with an empty body. A write that finds its upload gone, or its condition false, compares the object with its own bytes, since an earlier try may have lost its reply.

**Cost.** None.
