# air-08: diffusion drains air into a boundary layer whose top slopes

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_well_mixed.py::test_mixed_air_stays_mixed_on_slopes`
- Found by: an independent test of 0.16.0

**How it showed.** Under turbulence and a horizontal diffusivity of 10,000 m2/s, over a layer of 500 to 1,500 m, well-mixed air ended at 1.39 of its mixing ratio at the ground and 0.13 aloft (P88, P505, P506).

**Cause.** `Step::diffuse` mirrors a particle at the depth that was read before its horizontal jump. One that jumps into a deeper layer stays there, and none jumps out.

**Fix.** A jump that would end in the layer, by the depth at its end, is not made. The mirror is deleted. [The design](../well-mixed-on-slopes.md) has the numbers and the cost.
