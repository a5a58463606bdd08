# field-38: `start` and `every` threw a flux map's own dates away

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_flux_meanings.py`, `test_start_and_every_move_the_files_own_dates`
- Found by: an independent test of 0.16.0

**How it showed.** After a missing day, each day was emitted a day early. Descending records ran backward.

**Cause.** With those keys, no time was read.

**Fix.** Records are sorted and placed by their own dates, so a missing one leaves a gap. An `every` that those contradict is refused. Records that have only numbers must rise evenly.
