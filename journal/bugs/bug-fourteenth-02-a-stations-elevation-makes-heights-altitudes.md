# fourteenth-02: a station's elevation makes heights altitudes

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_faint_signs.py`, `test_any_other_mention_of_the_sea_is_left_to_the_job` and the one after it
- Found by: an independent test (fourteenth)

**How it showed.** A `height` had the comment "Site: Lindenberg; elevation: 98 m above sea level", or "elevation above sea level of the station: 120 m". Air that keeps 500 m above a slope ended at 1,364 m, though the ground was in the file.

Promises: P93, P103.

**Cause.** Since the fix of eleventh-04, `places_something_else()` in src/dataset/cf/datum.cpp heeds "top", "site" and "station" only before the sea, and in the same clause.

**Fix.** Levels that are said to be above the ground, but mention the sea in more than a plain sentence, get a third datum, `either`. So do those whose `long_name` or `description` gives a number of metres above the sea. The job is refused only where the answer depends on it: with an upward wind over a slope, beside files or seeds that state their datum, and when going on from or to a known one. `[field] z_above` settles it. An export keeps the doubt in a comment on its z.

To keep the standard name's word in doubt would have brought back eleventh-04, and to drop the datum would have let any job go on from any other. To refuse every such file would have refused winds for which it makes no difference.

**Cost.** A new key. Those jobs need it, even where the old guess was right. A boundary layer or cloud top with such attributes is refused too.
