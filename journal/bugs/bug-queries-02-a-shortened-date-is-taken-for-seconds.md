# queries-02: `--time 2020-01-02/05` gives what lies before the 2nd

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_selections.py::test_a_shortened_date_is_not_taken_for_seconds`
- Found by: an independent review

**Closed** by refusing an end of digits alone, on a job with dates, unless it is a date or lies within the run.

**How it showed.** ISO 8601 lets a period's end leave out what it shares with its start. `read` gave the records up to the start instead.

**Cause.** The end was read as 5 seconds after 1970 began, and ends may come in either order.
