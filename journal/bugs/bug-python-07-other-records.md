# python-07: `Job.dataset` returns other records than were asked for

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_results.py::test_every_form_of_a_moment_selects_its_record`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** `time="2020-01-02T12"` gave midnight, and a mask as `trajectory` gave trajectories 0 and 1. Records 0.01 s apart could be
missed.

**Cause.** cftime ignores what it cannot parse; truths and fractions were cast to integers; and the slack was below a double's spacing.

**Fix.** Text is parsed strictly, with its zone. A mask is a mask. Fractions, durations and a slice's step are refused. The slack covers the
rounding of times.

**Cost.** None.

**A hole in that fix.** `2020-01-02_12:00`, a small `t` and `GMT`, which 0.4.0 read rightly, were refused. They are read again.

**Review.** An independent review tried 18 forms of a moment and 8 of a selection, against 0.4.0.
