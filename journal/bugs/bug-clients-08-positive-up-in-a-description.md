# clients-08: a vertical wind whose `long_name` says "positive up" carries particles down

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_a_description_says_which_way_a_vertical_wind_points`
- Found by: an independent tester of the clients

**How it showed.** On an axis of depth, "positive up", "(+ve up)", "upwelling" and "positive upward (downward is negative)" all made the
particle sink.

**Cause.** Only "upward" and "downward" were looked for, and both together counted as neither.

**Fix.** A direction is paired with the sign beside it, and "upwelling" and "downwelling" count too. A vertical wind in metres whose
description can be read both ways is refused, until it has the attribute `positive`.

**Cost.** Bits change for such files. One that says both is refused, even if its wind does run along its axis.
