# noted-15: a long step misses an hour of heat

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_well_mixed.py::test_a_long_step_feels_each_hour_of_heat_in_its_turn`
- Found by: a reading of the journal of 0.16.0

**How it showed.** The air was stable but for its first hour. With steps of 2 h a puff ended at a mean height of 370 m, for 960 m with steps of 1 h or 10 min (P372).

**Cause.** Heat flux and stress are read only in a step's middle. The same fault was fixed for rain alone.

**Fix.** The whole dispersion is taken in pieces, cut at every input's snapshots and in the order of the run's time. The rain's own loop is deleted.
CAPE had the same fault. Convection cannot see the snapshots, so `"atmosphere"` refuses `cape` with a step that is longer than their interval.

**Cost.** Nothing for a step that holds no snapshot. Any other is as many steps of the dispersion as it has pieces.
