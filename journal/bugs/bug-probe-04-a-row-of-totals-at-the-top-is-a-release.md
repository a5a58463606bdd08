# probe-04: a row of totals at the top is a release

- Class: wrong answer
- State: open
- Test: `tests/bugs/probe-04-a-row-of-totals-at-the-top-is-a-release.py`
- Found by: an independent test

**How it showed.** A table of releases whose first row is called `Total`, and has the sums of the rows below, released twice its mass (P538). As the last row it is refused. This is what the fix of [field-42](bug-field-42-a-row-of-totals-is-a-release.md) leaves.

**Cause.** A row is compared only with those above it. The refusal offers the first place to a true source that looks like a total, but `docs/on-trust.md` excepts only rows without a label.
