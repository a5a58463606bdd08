# python-16: going on from a result cut in time ends living particles

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_going_on_from_a_result_that_was_cut_short_ends_no_living_particle`

**How it showed.** From `ds.isel(obs=slice(3))`, a particle that was alive at the cut, and would stop later, ended at once.

**Cause.** The final `status` was used with an earlier record.

**Fix.** Exports say when their job ended. A Dataset or file that stops before then is refused if any trajectory that ended may have done so after
the cut. An export of 0.4.0 lacks that attribute, and cannot be checked.

**Cost.** Exports have a new attribute, `tidewright_end`.
