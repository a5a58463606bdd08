# user-01: a duration in days becomes seconds

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_a_duration_takes_the_unit_of_its_parameter`
- Found by: an independent test (user)

**How it showed.** `half_life_days=timedelta(days=1)` meant 86,400 days.

**Cause.** Python turned every duration in a job into seconds.

**Fix.** A parameter whose name ends in `days`, `hours` or `minutes` gets that unit. One whose name hints at another unit is refused.

**Cost.** A `timedelta` for a parameter such as `tau_h` must be given as a number.
