# month-bounds: a month's amount was spread over a day less

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_flux_meanings.py`, `test_bounds_that_end_on_a_months_last_day`
- Found by: a reading of the limits that the journal had recorded

**How it showed.** With bounds of 1 and 29 February, a day released 29/28 of its mass.

**Cause.** Bounds were believed unless the run crossed their gap.

**Fix.** An amount whose bounds stop up to a day short of the next record, or of a lone month's end, is refused with the `start` and `every` to add. Times that were shifted by one period without their bounds have the very bytes of a map labelled by its ends, and cannot be told.
