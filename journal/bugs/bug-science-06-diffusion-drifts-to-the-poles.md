# science-06: horizontal diffusion drifts to the poles

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_well_mixed_columns.py::test_on_the_sphere`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** Calm, well-mixed air had 22% too much at 82° after 30 days, with K = 5e4 m2/s.

**Cause.** A jump east followed the parallel, and not a great circle, so it was likelier than the jump back.

**Fix.** `Field::jumped` follows a great circle: to second order for short jumps, and exactly otherwise. `Field::moved` keeps its bits, since following the parallel is right for a wind.

**Cost.** Other bits for all horizontal diffusion on a sphere. With science-07 and science-08, a step of "atmosphere" with a boundary layer over random terrain took about 365 ns, for 330, on a busy machine.

**Review.** An independent review tried a grid without poles, with jumps of 90 km and of 9,000 km; the air stayed even. `moved` kept its drift until science-28.
