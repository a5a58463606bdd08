# files-05: a pattern passes over a folder that it cannot list

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_a_page_of_excuses_is_not_an_empty_folder`, `tests/system/test_absence.py::test_a_folder_that_is_away_is_not_passed_over`, `FileStore.APatternPassesOverNothingThatMayBeThere`

**How it showed.** A day's folder had no permission, was a dangling link, was answered by a page of excuses, or was named in braces and missing. The wind was interpolated across the hole.

**Cause.** `glob()` passes over errors and empty alternatives, and any page with status 200 was taken for an index.

**Fix.** We walk folders ourselves, and any error but certain absence refuses the job. What braces name in full must exist, on S3 too. A page that yields no match must look like the folder's index, or it is asked for again.

**Cost.** `{u,v,w}.nc` is refused if `w.nc` is missing, as it already was for URLs. So is `*/*.nc` beside a folder that may not be read, other than `lost+found`.
