# science-08: convection mixes up to a cloud top that lies above the top level

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_well_mixed.py::test_under_a_low_top_level`

**How it showed.** With winds up to 400 hPa, the top two of eight layers held 1.6 and 1.5 of their air.

**Cause.** `mix_below` did not know the top level, so the wall gathered the excess. Under `hold`, vertical diffusion likewise gathered air on the top level, and without a ground on the bottom one.

**Fix.** `mix_below` stops at the top level, for the boundary layer too. Vertical diffusion reflects at both walls, unless particles leave there.

**Cost.** Other bits where particles met those walls.
