# science-28: a user's own random walk drifts to the poles

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_well_mixed_columns.py::test_a_users_own_walk_on_the_sphere`
- Found by: a developer, following a lead of the review of science-06

**How it showed.** Well-mixed air that took 20 jumps of 900 km with `p.move` had 2.5 times its share beyond 72°. Short jumps with `Field::moved` did the like. The tutorial writes its diffusion so.

**Cause.** As in science-06: a move east followed the parallel, so a walk drifted at K tan(latitude) / radius, however short its steps.

**Fix.** `moved` follows a great circle, as `jumped` does.

**Cost.** Other bits for each physics that calls `moved` or `p.move` on a sphere. A steady push eastward no longer keeps to its parallel exactly: it strays by d² tan(latitude) / (2 radius) in a step of length d, which is 8 cm for 1 km at 45°. Unlike the drift, that vanishes with the step. The time was not measured.
