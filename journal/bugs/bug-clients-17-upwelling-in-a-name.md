# clients-17: "upwelling" anywhere in a `long_name` turns a vertical wind round

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_datasets.py::test_a_description_says_which_way_a_vertical_wind_points`
- Found by: an independent tester of the fixes to the clients

**How it showed.** On an axis of depth, "vertical velocity in the Benguela upwelling system" made a particle rise that should sink. "upward velocity in the downwelling experiment" was refused. clients-08 brought both, and neither was released.

**Cause.** The word counted wherever it stood, and as much as "upward".

**Fix.** It tells the direction only beside a sign, or before a word such as "velocity". Before one such as "system" it tells nothing. Elsewhere it is a hint, which yields to a plain statement and turns no wind round: one against the axis is refused.

**Cost.** "vertical velocity of the Benguela upwelling" on an axis of depth needs the attribute `positive`.
