# clients-38: moving a forecast's `time` has no effect

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_misread.py::test_a_valid_time_must_be_the_start_plus_the_step`
- Found by: an independent tester of the clients and readers

**How it showed.** The `time` of a Dataset from cfgrib was moved by 9 hours. It was traced with the winds of its old `valid_time`, and nothing was said.

**Cause.** A `valid_time` came first, and was never compared with the start and the step.

**Fix.** If the snapshots go by their start or their step, and the valid time is the sum for none of them, the field is refused. With no step, it is refused if all are valid before their start. Valid times with `bounds` are exempt, since means have other sums.

**Cost.** A file whose `valid_time` alone was moved is refused too. Move its `time` too, or make `valid_time` its dimension.
