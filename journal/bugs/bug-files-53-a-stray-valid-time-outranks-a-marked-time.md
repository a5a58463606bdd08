# files-53: a stray `valid_time` outranks a time that is marked as the wind's

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_misread.py::test_a_valid_time_that_nothing_names_must_agree_with_a_time_that_is_marked`
- Found by: a developer, going through clients-27 again

**How it showed.** Each file had one snapshot at a `time` with the `standard_name` "time", and a scalar `valid_time` of an hour before or after, which nothing named. The wind was dated by the latter.

**Cause.** The name `valid_time` outranks every other, and the check of clients-32 compared it only with a time that is not marked.

**Fix.** Both claim to be the time at which the wind is valid, so the file is refused if they differ. That does not hold if the wind names the `valid_time` or lies along its dimension, or if the file has a step or a marked start.

**Cost.** A forecast is refused too if its start is marked as "time", and it has lost both its step and the mention of its `valid_time`. Name that in the wind's `coordinates`.

**Review.** An independent tester found that the times were not compared if one calendar was `standard` and the other `proleptic_gregorian`, as xarray writes it. Both count the same seconds, so they are compared now, in the checks of clients-32 and clients-38 too. The test has both. Other mixtures of calendars are left to clients-27.
