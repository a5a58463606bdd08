# science-29: vertical jumps of kilometres unmix the air

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_well_mixed_columns.py::test_long_vertical_jumps`
- Found by: a developer, following a lead of the review of science-08

**How it showed.** After two jumps of 4 km, the top tenth of the air had 25% too many particles. A jump of 3 km spread by 3.4.

**Cause.** The walk took one Euler step in pressure, with the diffusivity of the level where it began. That holds only while the air hardly thins over a jump.

**Fix.** A jump of over 100 m is taken in hops along the logarithm of the pressure. Each is accepted with the chance of Metropolis and Hastings, which keeps well-mixed air exactly so, at any length and between any walls.

**Cost.** Other bits where 2 K dt is over (100 m)², on levels of pressure; with the default K that needs a step of 14 hours. Such a step samples the temperature once for each hop, up to 256 times. `Field` has one more method.
