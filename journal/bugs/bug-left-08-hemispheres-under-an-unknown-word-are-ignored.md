# left-08: hemispheres under an unknown word are ignored

- Class: wrong answer
- State: open
- Test: `tests/bugs/left-08-hemispheres-under-an-unknown-word-are-ignored.py`
- Found by: a test of what the fix of [intake-02](bug-intake-02-sound-seeds-with-n-and-s-are-refused.md) leaves

**How it showed.** A seed table had unsigned longitudes, and a last column of E and W under `lado` or `Seite`. The seed at 10 W started at 10 E, against P52. Under `hemisphere`, `Halbkugel`, `emisfero` and `halfrond` it is refused.

**Cause.** `gives_hemispheres()` (src/job/unused_columns.cpp) takes a word that it does not know for a meaning of its own, as `bank` and `coast` are.
