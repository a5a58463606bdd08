# left-08: hemispheres under an unknown word are ignored

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_a_column_that_would_move_a_seed_is_not_ignored`, `test_an_unknown_word_is_no_hemisphere_where_the_wind_has_only_one`
- Found by: a test of what the fix of [intake-02](bug-intake-02-sound-seeds-with-n-and-s-are-refused.md) leaves

**How it showed.** A seed table had unsigned longitudes, and a last column of E and W under `lado` or `Seite`. The seed at 10 W started at 10 E, against P52. Under `hemisphere`, `Halbkugel`, `emisfero` and `halfrond` it is refused.

**Cause.** `gives_hemispheres()` (src/job/unused_columns.cpp) takes a word that it does not know for a meaning of its own, as `bank` and `coast` are.

**Fix.** An unknown word is no longer taken for a meaning. The wind is asked instead: if it does not reach the place that the letter would give, the letter is no hemisphere. Otherwise a column with both letters is refused, unless its heading is known for a label, a side or a flag, as `bank`, `coast` and `activo` are.

**Cost.** On a wind that has both hemispheres, a sound column of just N and S, or E and W, under an unknown word is refused if no seed has a sign. The message says to call it `label`. A column with only W or only S under such a word is still ignored, as one river's bank must be.
