# science-14: a seed row whose first cell begins with `#` is skipped

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_nothing_ignored.py::test_a_row_is_not_taken_for_a_comment`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** Sondes `A`, `#2` and `C` gave two trajectories.

**Cause.** The reader took every line that began with `#` for a comment.

**Fix.** Such a line is refused if it has a row's cells, since it may be a row or have been commented out; quotes make it a row. Prose is still skipped, and so is a row whose `#` stands before a number that would be read, which can only have been commented out. A spreadsheet's `#N/A` is refused by its line.

**Cost.** A row that was commented out in a file whose first column is ignored must be removed.

**Review.** An independent review tried a row that was commented out before its name. The first fix traced it without a word, so such lines are now refused.
