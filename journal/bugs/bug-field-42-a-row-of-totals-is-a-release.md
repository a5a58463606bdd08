# field-42: a row of totals is a release, or a station

- Class: wrong answer
- State: open
- Test: `tests/bugs/field-42-a-row-of-totals-is-a-release.py`
- Found by: an independent test of 0.16.0

**How it showed.** A table of sources ended with a row "Total", whose place lay within the field. Twice the mass was released. The same table is refused as a seed file.

**Cause.** Only the seeds' reader looks for such a row.

**Why it is open.** No fix has been tried.
