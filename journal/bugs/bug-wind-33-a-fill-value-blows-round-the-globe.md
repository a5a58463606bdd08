# wind-33: a fill value blows round the globe

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_judged_values.py`, `test_marks_that_were_rounded_or_are_spelled_otherwise_are_missing`, `test_a_mark_that_nothing_declares_is_no_wind`
- Found by: an independent test (wind)

**How it showed.** 1e20 and -9999 were traced as winds.

**Cause.** A marker had to match exactly, under one of two names, and no value was judged.

**Fix.** A marker that was rounded to a float matches, and other spellings count. Every decoded slab of wind is searched for absurd speeds.

**Cost.** One more vectorised pass over each slab of wind, which was not timed. An undeclared marker fails the job even if no particle comes to it.
