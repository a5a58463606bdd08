# distant-name: a second file for a time of a short run goes unseen

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_archives.py::test_a_second_file_for_a_time_is_refused_whatever_its_name`; `tests/system/test_short_cuts.py::test_a_random_archive_has_a_full_scans_result`
- Found by: the project's own notes, as listed by an independent reading of 0.16.0

**How it showed.** A file with a distant name and a time within the run was ignored, whether it repeated a snapshot or added one.

**Cause.** A short run took files' times from their names' order.

**Fix.** Every file is opened: see [no short cut by names](../no-short-cut-by-names.md).
