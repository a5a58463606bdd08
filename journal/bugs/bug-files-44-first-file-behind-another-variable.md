# files-44: a run begins late if another variable's file is named before the missing first one

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_a_run_that_begins_with_the_data_needs_the_first_file`
- Found by: a developer, following a lead of the fix of files-05

**How it showed.** With `{rain,jan,feb,mar}.nc`, no `[time] start` and January's file lost, the run began in February.

**Cause.** The fix of files-18 looked only at names before the first file that is there, whatever that holds.

**Fix.** It looks at all before the first file that has wind.

**Cost.** That of files-18: without a start, `{rain,snow,jan,feb}.nc` is refused if `snow.nc` is missing, as `{snow,jan,feb}.nc` was. Give the start.

**Review.** An independent tester found that this fix and that of files-31 refused sound patterns without a start, such as a backward run on `{wind,rain}.nc`. The review of files-31 tells how that was mended.
