# field-15: the refusal of a date in the year 0 names the wrong key

- Class: other promise
- State: open
- Test: `tests/bugs/field-15-year-zero-names-the-wrong-key.py`, expected to fail
- Found by: an independent test (field)

**How it showed.** "days since 0000-09-01" with no calendar (old CAM, Ferret's climatologies) is said not to be days since a date.

The key that keeps the file's dates is `calendar`, which the message does not name. A refusal that names it passes.

**Cause.** Not yet traced in the code.

**Fix.** None yet. The plan is to read these files, or name the true cause.
