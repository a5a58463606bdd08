# sixth-02: a column of E and W is ignored under a heading such as `LongDir`

- Class: wrong answer
- State: open
- Test: `tests/bugs/sixth-02-a-column-of-east-and-west-is-ignored-again.py`, expected to fail
- Found by: an independent test (sixth)

**How it showed.** A seed file gives unsigned longitudes, and beside them a column of E and W. Under headings such as GPSLongitudeRef (EXIF's own),
LongDir, EorW or hemis, that column is ignored, and the seed at 10 W starts at 10 E. The fix of fourth-03 opened this again.

Promises: P52; job-file.md: a column of hemispheres is refused.

**Cause.** src/job/unused_columns.cpp, gives_hemispheres() now needs a heading from a list (Heading::may_name_a_hemisphere), and headings are not
split at capitals. That the column holds both E and W and nothing else, right after the longitudes, counts for nothing.

**Fix.** None yet. The plan is to mend the function that the cause names.
