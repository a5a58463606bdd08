# clients-38: moving a forecast's `time` has no effect

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_misread.py::test_a_valid_time_must_be_the_start_plus_the_step`
- Found by: an independent tester of the clients and readers

**How it showed.** The `time` of a Dataset from cfgrib was moved by 9 hours. It was traced with the winds of its old `valid_time`, and nothing was said.

**Cause.** A `valid_time` came first, and was never compared with the start and the step.

**Fix.** If the snapshots go by their start or their step, and the valid time is the sum for none of them, the field is refused. With no step, it is refused if all are valid before their start. Valid times with `bounds` are exempt, since means have other sums.

**Cost.** A file whose `valid_time` alone was moved is refused too. Move its `time` too, or make `valid_time` its dimension.

**Review.** An independent tester showed that a start which was moved on to its valid time was refused, though 0.6.0 traced it rightly. The advice to drop `valid_time` then had the step added twice. A start that equals the valid time at every snapshot now passes. The refusal advises setting both to the valid times, which is always read as meant.

With no step and no marked start, nothing was compared. Now a time along the wind's dimension, without `bounds`, is refused if every valid time is before it. If it has the `standard_name` "time", it is refused unless some valid time equals it, or is its sum with the step. So a start that is mislabelled as "time" and has lost its step is refused too. The test is `test_a_time_that_was_moved_is_not_passed_over_for_the_old_valid_time`. Moves that leave a sound forecast are in clients-27.
