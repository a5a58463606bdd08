# files-65: a dimension in months is taken for levels

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_dimension_that_counts_time_is_not_taken_for_levels`
- Found by: an independent tester of the clients

**How it showed.** A wind along `lead`, in "months", was traced with the months as z.

**Cause.** A dimension with no sign takes the first free axis in CF's order, and z may have any units.

**Fix.** If its units are months, years or any other time, it is refused as x, y or z.

**Cost.** Levels that really are in such units need `axis = "Z"` or a `positive`.

**Review.** An independent tester found that `weeks`, `yr` and `mon` still passed. Another found `pentads`, `kyr` and more. Those are refused now, but it is a list of words, beside the units of time that can be converted. Any other spelling, such as `a` for years, still passes for a level.
