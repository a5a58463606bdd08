# clients-27: a stray `valid_time` is taken for the wind's

**Closed in 0.9.0.** All candidate times must agree at every snapshot, or a key chooses: see [the decision](../whole-series.md). The rest is as of 0.8.0.

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_misread.py::test_a_valid_time_that_no_variable_names_is_not_taken_for_the_winds`
- Found by: a developer, going through the limits of files-41

**How it showed.** Each file had one snapshot at `t`, and a scalar `valid_time` of an hour later, which was the rain's. No variable named it, or the wind did too. The wind was dated an hour late.

**Cause.** A forecast whose `coordinates` attribute was dropped looks the same, and there `valid_time` is right.

**Fix.** None is possible without refusing those (`test_a_valid_time_may_have_lost_its_mention`). An earlier time that the wind does not name can be no forecast's, and is refused (clients-32). So is a later one, if the wind's own time is marked as valid (files-53). Drop or rename the stray variable.

**Cost.** None.

**Review.** An independent tester showed the same with a `valid_time` of one value that has a dimension of its own, and is left from a variable that was dropped. That too is refused if it is the earlier.

Nor is a `valid_time` compared with a time of another calendar, such as `julian` beside `standard`. One of the two may only have lost its `calendar`, and then they differ in a sound file.

The same holds for what clients-38 leaves, where a changed `time` or `step` has no effect. With no step, a start that was moved back is a forecast like any other. An analysis that was given a step looks like a forecast whose start was moved on to its valid time. Times that still fit at one snapshot look like files that were joined and kept the first one's `step`. Set `valid_time` too. These are the cases of `test_a_time_that_was_moved_is_not_passed_over_for_the_old_valid_time` that are expected to fail.
