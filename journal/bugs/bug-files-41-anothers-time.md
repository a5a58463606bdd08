# files-41: a variable takes another variable's time

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_misread.py::test_a_variable_keeps_its_own_time_beside_anothers`
- Found by: a developer, following a lead of an independent tester of the clients

**How it showed.** Each file had one snapshot of the wind, at `t`, and the rain of an hour before, at `time` or `valid_time`. The wind was dated an hour early.

**Cause.** Those two names are looked at even if the variable does not name them, since tools drop the `coordinates` attribute. Any with one value fitted, and one that was marked as a valid time outranked an unmarked one.

**Fix.** If the variable has dates of its own that are not marked as starts, a time that it does not name is passed over if it lies along none of its dimensions, or if only variables with other times name it. Beside a forecast's step, such a time still settles whether the variable's own is the start, if it agrees with either reading.

**Cost.** Bits change for such files. A scalar `valid_time` that no variable names, or that the wind names itself, still outranks an unmarked time: it cannot be told from the wind's own.

**Review.** An independent tester found that the fix dated a wind at its forecast's start, if that was an unmarked scalar and the valid time had a dimension that the wind lacked. 0.5.0 was right. Such a time is now another's only if some other variable lies along it, or the wind's own is marked as valid. A second tester found the same beside a `date(time)`, so an unmarked scalar now never outranks such a time, as in 0.5.0. What that leaves is clients-27. Test: `test_a_time_along_which_no_variable_lies_is_the_winds`.
