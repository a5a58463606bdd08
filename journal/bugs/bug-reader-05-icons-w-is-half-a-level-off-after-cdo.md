# reader-05: ICON's w is half a level off after CDO

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_field_audit.py`, `test_icons_half_levels_that_cdo_merged_with_the_full_ones`
- Found by: an independent test (reader)

**How it showed.** After `cdo sellevel`, a particle was 658 m off in a day.

**Cause.** CDO merges dimensions with equal labels, and a shared dimension passed for proof that w had been moved.

**Fix.** It is no proof where the history shows such a selection.

**Cost.** Such a file is refused, even if its w had been moved before.
