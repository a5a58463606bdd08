# samples-01: a station above the top level may pass, and reads 0

- Class: wrong answer
- State: fixed in part
- Test: `tests/system/test_samples.py`, `test_a_station_above_the_top_is_refused_behind_many_higher_ones`, expected to fail
- Found by: [an independent review](../whole-studies-reviewed.md)

**How it showed.** A station at 15 km, under a top of 200 hPa, was taken. No particle can come there, so it read 0, with a count of 0, as clean air does.

**Fix.** `submit` now finds the top's height over the 200 highest places, in the first member, at one time each.

**What stays.** A station passes if it is lower than those but on higher ground, or is above the top only in another member or at a colder time. To check every row of an aircraft's track, `submit` would read much of the wind.
The nodes would have to mark such rows instead, as they find the air over a column.
