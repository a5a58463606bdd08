# air-10: the boundary layer's top pumps air onto mountains

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_well_mixed.py::test_mixed_air_stays_mixed_on_slopes`
- Found by: an independent test of 0.16.0

**How it showed.** Under turbulence, over ridges of 600 m on a grid of 2 km, the air just above the layer moved from the valleys onto the ridges (P88, P505, P506).

**Cause.** `Step::diffuse` lifts a particle whose horizontal jump ended inside the layer to its mirror image above the top. No jump leads back down.

**Fix.** That of [air-08](bug-air-08-diffusion-drains-air-into-a-sloping-layer.md). [The design](../well-mixed-on-slopes.md) has the numbers and the cost.
