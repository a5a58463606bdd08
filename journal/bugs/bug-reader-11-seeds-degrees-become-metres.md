# reader-11: seeds' degrees become metres

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_degrees_are_not_metres_on_a_flat_field`
- Found by: an independent test (reader)

**How it showed.** In Python, `lon=5, lat=50` on flat wind files started 5 m and 50 m from the origin. A model level's number was taken for pascals.

**Cause.** Python renamed the columns, as in user-05. For levels, see wind-01.

**Fix.** The headings are handed over if all the values could be degrees. Otherwise they are lengths, as Parcels' users write them.

**Cost.** Such a call must say `x=` and `y=`.
