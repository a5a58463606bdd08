# clients-32: a stray `valid_time` before the wind's own time is taken for it

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_misread.py::test_a_valid_time_that_no_variable_names_is_not_taken_for_the_winds`, `tests/system/test_files_misread.py::test_a_valid_time_may_have_lost_its_mention`
- Found by: a developer, going through the limits of files-41

**How it showed.** Each file had one snapshot at `t`, and a scalar `valid_time` of an hour before, which was the rain's and which no variable named. The wind was dated an hour early. This was a part of clients-27.

**Cause.** It passed for a forecast whose `coordinates` attribute was dropped, with `t` as its start.

**Fix.** Nothing is valid before it starts, so that is refused, unless the wind names the `valid_time` or the file has a step or a marked start.

**Cost.** A file is refused too if that earlier time was the wind's. Name it in the wind's `coordinates`.

**Review.** An independent tester found that a time with a dimension which the wind lacks escaped this. It is now refused too (`test_but_not_if_it_is_before_the_winds_own`).
