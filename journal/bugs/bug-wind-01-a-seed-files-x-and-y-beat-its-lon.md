# wind-01: a seed file's x and y beat its lon and lat

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_a_column_that_would_move_a_seed_is_not_ignored`
- Found by: an independent test (wind)

**How it showed.** A table from `to_dataframe()` had a model's row and column numbers as `y` and `x`, beside `lon` and `lat`. The numbers were taken for degrees, 1,125 km away.

**Cause.** `column_for()` returned a column of the very name before it counted rivals.

**Fix.** Each role has one candidate, or the table is refused with the lines to add. On a sphere, headings such as `nav_lon` rival `x` too. A `level` that could be a model level's number is refused as well: 55 was 55 Pa.

**Cost.** Tables with `x` and `lon` on a sphere, or `z` and `level`, need `columns`. On model levels, a whole `level` up to 200 Pa must be called `z`.
