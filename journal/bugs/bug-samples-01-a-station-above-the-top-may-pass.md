# samples-01: a station above the top level may pass, and reads 0

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_samples.py`, `test_a_station_above_the_top_is_refused_behind_many_higher_ones`; `tests/system/test_unknown_air.py`, `test_the_top_is_looked_at_in_every_member_time_and_part_of_a_circle`
- Found by: [an independent review](../whole-studies-reviewed.md)

**How it showed.** A station at 15 km, under a top of 200 hPa, was taken. No particle can come there, so it read 0, with a count of 0, as clean air does.

**First fix.** `submit` found the top's height over the 200 highest places, in the first member, at one time each. A station still passed if it stood on higher ground, or was above the top only in another member or at a colder time.

**Fix.** `submit` looks at every row that no bound clears, in every member and between every two snapshots. See [what is unknown](../what-is-unknown-stays-unknown.md).

**Cost.** Nothing for a layer that is under the top in any weather. Otherwise `submit` reads the ground under the station, and near the top its whole column.
