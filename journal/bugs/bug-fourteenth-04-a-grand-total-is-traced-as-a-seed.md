# fourteenth-04: a grand total is traced as a seed

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py::test_a_column_that_would_move_a_seed_is_not_ignored`
- Found by: an independent test (fourteenth)

**How it showed.** A last row with the sums of the places, labelled `Grand Total` or `Total:`, became a fourth trajectory of three seeds. One seed above had the label `Total refinery`. Without that label the table is refused.

Promises: P291, P303.

**Cause.** Since the fix of tenth-02, `Totals::labels_of()` in src/job/totals.cpp tells labels apart only by whether the word is the whole cell.

**Fix.** A label is bare if all its words are a summary's, as in `Grand Total` or `Total:`. Only the very same label above excuses it. A row of sums with any other new label that has such a word, as `Total emissions` has, is refused too, unless every seed above has one.

**Cost.** A seed with such a label that lies at the sum of those above must be put first.
