# cloud-23: arrays beyond the 4096th are unseen

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_is_not_absent.py::test_the_vertical_wind_is_found_among_thousands_of_arrays`
- Found by: an independent test (cloud)

**How it showed.** Among 4,100 arrays, `w` was not found, and the job ran without it.

**Cause.** The reader stopped at its limit in silence.

**Fix.** The limit is 16,384, and a store with more is refused.

**Cost.** That refusal is new.
