# files-31: a run begins late if the first of two files is lost, or braces are out of order

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_a_run_that_begins_with_the_data_needs_the_first_file`
- Found by: an independent tester of the fixes to Python and files

**How it showed.** With no `[time] start`, `{jan,feb}.nc` without January began in February. So did `{apr,feb,jan,mar}.nc`.

**Cause.** Beside a single file, a missing name counted only if it differed by a number. And braces were taken to be in the order of time.

**Fix.** A name before the first counts beside a single file too, unless it is that of a usual variable, such as `omega.nc`. If the first file of the wind that braces name is not the one with which the run begins, their order tells nothing, and every missing name counts. Braces that seem to be in order are still believed: `{feb,jan,mar}.nc` without January cannot be told from `{feb,rain,mar}.nc` without rain.

**Cost.** That of files-18: without a start, `{draft,final}.nc` is refused if `draft.nc` is missing, since it cannot be told from `{jan,feb}.nc`. Give the start.

**Review.** An independent tester found that without a start the fix refused sound patterns that 0.5.0 traced: any missing first name of a steady field, `{scratch,archive}/wind.nc`, and a backward run on `{wind,rain}.nc`. A steady field now has no first file to lose. Beside a single file, a name does not count if only the file that is there is named for the wind, or if each has a usual word for a place of storage that the other lacks. Other words still cannot be told from `{jan,feb}`, and times that are really split between `scratch` and `archive` need a start, as in 0.5.0. Tests: `test_a_steady_field_has_no_first_file_to_lose`, and more cases of the one above.
