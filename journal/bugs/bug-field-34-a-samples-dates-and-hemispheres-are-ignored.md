# field-34: a sample table's dates and hemispheres are ignored

- Class: wrong answer
- State: open
- Test: `tests/bugs/field-34-a-samples-dates-and-hemispheres-are-ignored.py`
- Found by: an independent test of 0.16.0

**How it showed.** Dates under `sampled` were ignored, so each flask became a series. N and S under `side` were ignored, so a station at 3 S was sampled at 3 N. A seed file with either column is refused.

**Cause.** `check_unused` in `sample_table.cpp` judges only headings, and not values.

**Why it is open.** No fix has been tried.
