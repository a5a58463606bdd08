# science-43: numbered model levels that show no sign of their order may be upside down

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_levels.py::test_levels_that_show_no_sign_of_their_order_are_not_upside_down`, `tests/system/test_levels.py::test_without_evidence_or_against_it_the_job_must_say_where_level_one_is`
- Found by: a developer and an independent tester, going through the limits of science-41 and science-42

**Closed.** Numbered levels need a coefficient along them, a known producer or `level_one`. A file that was renumbered and still names its centre has the bytes of a sound one, and is taken on trust ([why](../levels-on-evidence.md)). What follows describes 0.8.0.

**How it showed.** Levels get the coefficients of the other end of the column, and the job ends well. That happens to GRIB after `cdo invertlev`, unless it is from ECMWF, DWD or Météo-France. It happens to NetCDF from the ground that was inverted and has lost its `history`. And with `half_levels` it happens to levels from the ground that have no coefficients, no known centre and no `positive = "up"`, or that were numbered from the ground by hand and still name ECMWF.

The converse is a refusal. A sound file whose inputs were each inverted in one CDO command, and which was then inverted back, is refused until `invertlev` is taken out of its `history`. The history does not say which of its inversions fell on the same table.

**Cause.** A level's number does not say from which end it counts. Each of these files has the labels, table and attributes of a sound one that is numbered the other way.

**Fix.** None is possible without refusing the sound ones, or judging the winds themselves. Guesses from the centre, from `positive` and from the order of the labels were tried, and each turned a sound file upside down (science-41, science-42). Do not invert model levels. Before naming `half_levels`, make sure that level 1 is the top.

**Cost.** None.
