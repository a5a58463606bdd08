# sixth-02: a column of E and W is ignored under a heading such as `LongDir`

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py::test_a_column_that_would_move_a_seed_is_not_ignored`
- Found by: an independent test (sixth)

**How it showed.** Under a heading such as `GPSLongitudeRef` or `EorW`, a seed at 10 W started at 10 E.

**Cause.** The fix of fourth-03 needed a heading from a short list.

**Fix.** Unless its heading names a label, a column also gives hemispheres if it holds both letters, or if a file has it between its own degrees and the others. More headings are known.

**Cost.** Such a column is refused even if it means something else. A column of W alone, away from the longitudes and under an unknown heading, is still ignored.
