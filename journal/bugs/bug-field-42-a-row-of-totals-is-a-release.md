# field-42: a row of totals is a release, or a station

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_tables_and_means.py::test_a_summary_is_no_release`, and the two after it
- Found by: an independent test of 0.16.0

**How it showed.** A table of sources ended with a row "Total", whose place lay within the field. Twice the mass was released. The same table is refused as a seed file.

**Cause.** Only the seeds' reader looks for such a row.

**Fix.** Both tables go through the seeds' `Totals`, which now reads the column of names too. A release that is called nothing but a total, and whose mass is the sum of those above, is refused wherever it lies.

**Cost.** None.
