# hunch-06: uploads at once are all refused

- Class: other promise
- State: open
- Test: `tests/bugs/hunch-06-uploads-at-once-are-all-refused.py`
- Found by: an independent test of 0.16.0

**How it showed.** Five `submit`s began together, on disks with room for the seeds of one. All were refused (P181).

**Cause.** From reading: `check_upload` holds each piece against the room that is free now, and nothing is owed to an upload that has begun.

**Why it is open.** No fix has been tried.
