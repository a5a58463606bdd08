# files-45: a loss in braces that looks like a choice

**Closed in 0.9.0.** Every alternative in braces must match: see [the decision](../whole-series.md). The rest is as of 0.8.0.

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_an_hour_of_the_day_that_braces_name_must_be_there[midnight-noon]`
- Found by: a developer, following a lead of the fix of files-05

**How it showed.** With `{0,1}_{midnight,noon}.nc` and both files of noon lost, the wind is interpolated from midnight to midnight. Likewise with `{0,1}_{low,high}.grib` and one level left. And a run without a start begins late if `{feb,jan,mar,apr}.nc` lacks January, which looks like `{feb,rain,mar,apr}.nc` without rain (a case of `test_a_run_that_begins_with_the_data_needs_the_first_file`). A lost level "1_5" beside "1" and "2" looks like a further part of level 1 (a case of `test_the_names_of_levels_may_differ_in_their_number_of_words`).

**Cause.** Braces may offer a choice. `{0,1}_{final,draft}.nc` with no drafts is sound, and 0.4.0 traced it rightly. The two cases can have the same bytes in the same files, and differ only in what a word means.

**Fix.** None is possible without refusing the sound case. files-42 and files-43 catch the names that give the hour or the level as a number. To be sure that every file is there, list them: `files = [["a.nc", "b.nc"]]`.

**Cost.** None.
