# python-16: going on from a result cut in time ends living particles

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_going_on_from_a_result_that_was_cut_short_ends_no_living_particle`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** From `ds.isel(obs=slice(3))`, a particle that was alive at the cut, and would stop later, ended at once.

**Cause.** The final `status` was used with an earlier record.

**Fix.** Exports say when their job ended. A Dataset or file that stops before then is refused if any trajectory that ended may have done so after
the cut. An export of 0.4.0 lacks that attribute, and cannot be checked.

**Cost.** Exports have a new attribute, `tidewright_end`.

**A hole in that fix.** A result that was masked after some time passed if its living particles had all been released at the cut, or if all
were to end later. There is now one check, in the program, and it knows the new start. If that is before the old job's end, a trajectory
counts as ended only if padding stands for a record that was due by then. `test_going_on_from_any_cut_is_right_or_refused` covers it.

**Review.** An independent review tried 70 random jobs with staggered releases, forward and backward, cut by `isel` and by `where`, as Datasets and as files.
