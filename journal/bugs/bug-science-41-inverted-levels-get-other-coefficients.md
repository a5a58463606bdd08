# science-41: after `cdo invertlev`, model levels get the coefficients of the other end of the column

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_levels.py::test_without_evidence_or_against_it_the_job_must_say_where_level_one_is`, `tests/system/test_levels.py::test_a_table_whose_rows_are_numbered_backward_is_in_doubt`, `tests/system/test_levels.py::test_a_pv_that_begins_at_the_ground`
- Found by: an independent tester of the physics and grids

**How it showed.** ERA5's levels 100 to 137 were put at 1 to 2366 Pa, and ends were 150 km off after six hours. With all levels the atmosphere was upside down, and `describe` looked right.

**Cause.** CDO turns the table of coefficients with the levels, and they keep their numbers. Level n was always given row n.

**Fix.** A table is counted from its other end only if the file's own numbers show that it was turned. If `positive`, the centre or the `history` speaks against it, the job is refused, with a remedy for either end.

**Cost.** Inverted files are refused, not traced. So is sound GRIB from the ground that CDO has converted, or cfgrib has read, if no centre is left in it: it needs `positive = "up"`. `submit` reads each file's own attributes too. Files with no sign are science-43.

**Review.** The first fix turned the table for falling labels or a centre's name. An independent tester found that JMA's levels, converted by CDO and sorted by xarray, were then 150 km off, where 0.6.0 was right. Its refusal also advised `half_levels`, which traced them upside down. Neither turns a table now, and that advice is gone. The tests have those cases.

A second tester found that `cdo merge -invertlev u.nc -invertlev v.nc` counted as two inversions, and so as none. NCEP's levels were then 150 km off. A command that repeats the word is now a sign against the table, unless the two are adjacent. A third tester found that this could lift the refusal of `half_levels`, so it now counts against whichever table is used. It also refuses such a file once it has been inverted back, which 0.6.0 traced rightly, until the word is taken out of its `history` (science-43).

The test's last step wrote a fresh file, and did not follow the advice. Now it does. That showed that the advice could lead to a second refusal, so it now says to remove `invertlev` from the history too.

The third tester's change had a cost that was not recorded. Levels from the top, with `invertlev` twice in one command, were traced rightly with `half_levels` by 0.6.0, and are refused since 0.7.0. But for that history they are like levels from the ground. Clearing the history, as advised, led to a second refusal for the order of `hybm`, and dropping that to a third for `hybi`. The advice now names all of the file's own tables, with the `ncks` command that drops them, and the file is then traced (`test_the_advice_for_half_levels_holds_for_levels_that_were_inverted_while_merged`).
