# air-08: diffusion drains air into a boundary layer whose top slopes

- Class: wrong answer
- State: open
- Test: `tests/bugs/air-08-diffusion-drains-air-into-a-sloping-layer.py`
- Found by: an independent test of 0.16.0

**How it showed.** Under turbulence and a horizontal diffusivity of 10,000 m2/s, over a layer of 500 to 1,500 m, well-mixed air ended at 1.39 of its mixing ratio at the ground and 0.13 aloft (P88, P505, P506).

**Cause.** From reading: `Step::diffuse` mirrors a particle at the depth that was read before its horizontal jump. One that jumps into a deeper layer stays there, and none jumps out.

**Why it is open.** No fix has been tried.
