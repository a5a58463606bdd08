# field-25b: a Zarr 2 store behind a cache that forbids is refused

- Class: other promise
- State: open
- Test: `tests/bugs/field-25b-zarr-2-behind-a-cache-that-forbids.py`
- Found by: an independent test of 0.16.0

**How it showed.** A server redirected to a cache that answers 403, with a web page, for all that it lacks. A sound wind with levels was refused.

**Cause.** The fix of field-25 does not cover this server's answer.

**Why it is open.** No fix has been tried.
