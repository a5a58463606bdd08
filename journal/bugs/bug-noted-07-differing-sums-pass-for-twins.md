# noted-07: NCEP's differing sums pass for twins

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_short_cuts.py::test_grib_twins_must_have_the_same_values`
- Found by: an independent test of 0.16.0

**How it showed.** Two totals of one period gave 5 mm or 1, by their order.

**Cause.** Only their sizes were compared. A surface field that several files of a set repeat was not compared at all.

**Fix.** Whoever decodes such a field decodes its twins too, and fails if the values differ. Another file's may differ by a thousandth of their range, as a coarser packing does.

**Cost.** A repeated field is read once for each repeat.
