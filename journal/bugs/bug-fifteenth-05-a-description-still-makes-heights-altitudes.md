# fifteenth-05: a description still makes heights altitudes

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_faint_signs.py::test_any_other_mention_of_the_sea_is_left_to_the_job`
- Found by: an independent test (fifteenth)

**How it showed.** A `height` had the description "station elevation above sea level: 98 m", or "add the orography to get the height above sea level". Air that keeps 500 m above a slope ended at 1,364 m, against P93 and `levels.md`. The same words in `comment` are refused. 0.11.0 traced them all. The comment "the model top is given above sea level" does the same, and was refused before the fix of fourteenth-02.

**Cause.** `datum_of()` in src/dataset/cf/datum.cpp believes any "above sea level" in `long_name` or `description`, and `datum_of_levels()` doubts that only after a number and a unit. `is_plain()` allows "model" and "top" together.

**Fix.** Against the standard name `height`, a `description` is read as a `comment` is: only a plain sentence settles the datum. A sentence about the model's or the grid's top is not plain. A `long_name` names the levels themselves, and is believed as before, since true ones have many other words.

**Cost.** True altitudes with the standard name `height`, which say so only in a wordy description, need `z_above` where the datum matters.
