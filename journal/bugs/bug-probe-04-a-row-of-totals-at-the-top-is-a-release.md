# probe-04: a row of totals at the top is a release

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_tables_and_means.py::test_nor_is_one_at_the_top`
- Found by: an independent test

**How it showed.** A table of releases whose first row is called `Total`, and has the sums of the rows below, released twice its mass (P538). As the last row it is refused. This is what the fix of [field-42](bug-field-42-a-row-of-totals-is-a-release.md) leaves.

**Cause.** A row is compared only with those above it. The refusal offers the first place to a true source that looks like a total, but `docs/on-trust.md` excepts only rows without a label.

**Fix.** After the last row, the first is compared with all the others, if its label names nothing but a summary and no other row has that label. This holds for releases, samples and seeds. A release that is called a total is also compared with the mass of the rows under it. A first seed that is called a mean passes, since the others may have been drawn round it.
