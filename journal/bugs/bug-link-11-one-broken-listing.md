# link-11: one broken listing was not asked for again

- Class: other promise
- State: fixed
- Test: `tests/system/test_exports_keep_what_is_there.py::test_a_broken_listing_is_asked_for_again`
- Found by: an independent test of 0.16.0

**How it showed.** One reply with status 200 and half of its XML made `submit` refuse a job, and an export fail.

**Cause.** The page was parsed only after the retries.

**Fix.** A page counts as an answer only once all of it has been parsed.

**Cost.** None.
