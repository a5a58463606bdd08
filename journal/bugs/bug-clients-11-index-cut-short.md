# clients-11: an index page that is cut short drops files

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_an_index_that_is_cut_short_is_asked_for_again`
- Found by: an independent tester of the clients

**How it showed.** A page with no length broke off, and the job had three of its eight members, with exit 0.

**Cause.** Such a page ends where its connection does, so curl cannot see the cut. Any page with one matching link was taken.

**Fix.** A page with no length is whole if it has `</html>`. It is cut if it leaves a tag, a list or a table open. Otherwise it must come
twice in a row with the same size.

**Cost.** A second request for pages of the last kind.
