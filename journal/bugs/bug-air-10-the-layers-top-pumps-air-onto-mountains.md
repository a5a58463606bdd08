# air-10: the boundary layer's top pumps air onto mountains

- Class: wrong answer
- State: open
- Test: `tests/bugs/air-10-the-layers-top-pumps-air-onto-mountains.py`
- Found by: an independent test of 0.16.0

**How it showed.** Under turbulence, over ridges of 600 m on a grid of 2 km, the air just above the layer moved from the valleys onto the ridges (P88, P505, P506).

**Cause.** From reading: `Step::diffuse` lifts a particle whose horizontal jump ended inside the layer to its mirror image above the top. No jump leads back down.

**Why it is open.** No fix has been tried.
