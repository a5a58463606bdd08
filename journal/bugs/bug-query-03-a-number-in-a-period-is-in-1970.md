# query-03: a number in a period is in 1970

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_typed_selections.py`, `test_a_number_in_a_period_of_dates_is_not_in_1970`
- Found by: an independent test (query)

**How it showed.** `slice("2020-01-03", 20200104)` gave the 1st to the 3rd.

**Cause.** Python wrote the number as a float, and the program guarded only bare digits.

**Fix.** Python passes whole numbers as digits, so 20200104 is a date. Any other number must lie within the run. Truths are no times.

**Cost.** On a job with dates, a period's end in seconds beyond the run is refused. Leave that end open.
