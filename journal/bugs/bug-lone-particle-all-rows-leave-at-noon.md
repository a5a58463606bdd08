# lone-particle: an inventory with one particle to a row emits all at noon

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_tables_and_means.py::test_an_inventory_of_lone_particles_is_no_pulse`
- Found by: a reading of the journal of 0.16.0

**How it showed.** 600 rows emitted for a day. With one particle each, the worst hour's burden was off by 48% of the day's mass. With three it is under 0.3%.

**Cause.** A row's only particle leaves at the row's mean time.

**Fix.** The job is refused if over a tenth of its mass is in such rows, and its records, grids or samples are finer than their period. Two particles to a row give the right burden. For the rows to take turns would move each one's mean time by up to twelve hours, [which was rejected](../maps-and-releases.md).

**Cost.** Such a job needs twice the particles. Lighter rows of one particle pass, and put the burden out by 5% at most.
