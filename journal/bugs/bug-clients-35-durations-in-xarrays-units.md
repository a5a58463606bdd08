# clients-35: `units` stretches the durations of a Dataset that came from no file

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_durations_that_came_from_no_file_keep_their_lengths_in_any_units`
- Found by: an independent tester of the clients and readers

**How it showed.** With half-hourly durations as its time, and `"hours since 2020-01-01"` as the refusal advised, a particle went 0.9 km and not 54.

**Cause.** xarray chose to write them as minutes, and `units` then called those numbers hours.

**Fix.** Durations with no units in their encoding are written in those that `units` gives. Months and unknown units are refused.

**Cost.** None.

**Review.** An independent tester stretched them again in two ways. Units given as `changes={"field.units.time": ...}` came only after the Dataset was written, and now come before. And the refusal's example said hours though a file counted minutes. It now keeps the file's unit, or says "if it counts hours" (`test_the_units_that_are_advised_for_saved_durations_keep_their_lengths`).
