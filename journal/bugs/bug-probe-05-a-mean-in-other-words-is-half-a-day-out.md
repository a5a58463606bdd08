# probe-05: a mean in other words is half a day out

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_tables_and_means.py::test_a_mean_that_is_declared_only_in_words_is_in_doubt`
- Found by: an independent test

**How it showed.** A daily wind with bounds, labelled by their end and with no `cell_methods`, was read at its labels if it was called "24hr mean wind", "mean daily wind" or "wind, averaged over 24 hours". A day's path ended 43 km off (P93, P538). "24-hour mean wind" is refused. This is what the fix of [noted-08](bug-noted-08-a-daily-mean-without-cell-methods-is-late.md) leaves.

**Cause.** `attribute_calling_it_a_mean` knows too few phrases, and `docs/on-trust.md` excepts only a mean that lacks any sign of averaging.

**Fix.** Any word for a mean counts, with any word for a time in the same attribute. Means over something else, such as members or depth, are set aside first.
