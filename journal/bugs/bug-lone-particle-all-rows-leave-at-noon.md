# lone-particle: an inventory with one particle to a row emits all at noon

- Class: wrong answer
- State: open
- Test: `tests/bugs/lone-particle-all-rows-leave-at-noon.py`
- Found by: a reading of the journal of 0.16.0

**How it showed.** 600 rows emitted for a day. With one particle each, the worst hour's burden was off by 48% of the day's mass. With three it is under 0.3%.

**Cause.** A row's only particle leaves at the row's mean time.

**Why it is open.** For the rows to take turns would move each one's mean time by up to twelve hours, [which was rejected](../maps-and-releases.md). A refusal has not been tried.
