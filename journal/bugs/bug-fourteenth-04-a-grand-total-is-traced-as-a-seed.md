# fourteenth-04: a grand total is traced as a seed

- Class: wrong answer
- State: open
- Test: `tests/bugs/fourteenth-04-a-grand-total-is-traced-as-a-seed.py`, expected to fail
- Found by: an independent test (fourteenth)

**How it showed.** A last row with the sums of the places, labelled `Grand Total` or `Total:`, became a fourth trajectory of three seeds. One seed above had the label `Total refinery`. Without that label the table is refused.

Promises: P291, P303.

**Cause.** Since the fix of tenth-02, `Totals::labels_of()` in src/job/totals.cpp tells labels apart only by whether the word is the whole cell.
