# files-05: a pattern passes over a folder that it cannot list

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_a_page_of_excuses_is_not_an_empty_folder`, `tests/system/test_absence.py::test_a_folder_that_is_away_is_not_passed_over`, `FileStore.APatternPassesOverNothingThatMayBeThere`, `tests/system/test_absence.py::test_braces_may_name_what_would_add_no_time_and_no_member`, `tests/system/test_absence.py::test_but_not_what_might`, `tests/system/test_absence.py::test_braces_may_offer_a_choice_of_meshes`
- Found by: the independent review of the reading of winds in 0.4.0

**How it showed.** A day's folder had no permission, was a dangling link, was answered by a page of excuses, or was named in braces and missing. The wind was interpolated across the hole.

**Cause.** `glob()` passes over errors and empty alternatives, and any page with status 200 was taken for an index.

**Fix.** We walk folders ourselves, and any error but certain absence refuses the job. What braces name in full must exist, on S3 too. A page that yields no match must look like the folder's index, or it is asked for again.

**Cost.** A missing name that may hold times or members is refused, as any missing URL already was. So is `*/*.nc` beside a folder that may not be read, other than `lost+found`.

**Review.** An independent review tried more pages of excuses, sound patterns with a missing name, and random patterns against the C library's `glob`.
An excuse made of a picture or a script, or with a link whose text is its address, passed for an empty index. An index must now say that it is one, be headed by the folder's name, or have no words but its links.
Sound patterns such as `{w,omega}.nc` were refused. A missing name is now refused only if the files that are there leave room for a hole: they have numbered members or uneven steps, each step may hide a missing file, or a lone file differs from it only by a number. A mesh's pattern may always offer a choice.
Braces are expanded from the outside, since twenty groups within one had too many alternatives.
