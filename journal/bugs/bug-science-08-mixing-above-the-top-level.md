# science-08: convection mixes up to a cloud top that lies above the top level

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_well_mixed_columns.py::test_under_a_low_top_level`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** With winds up to 400 hPa, the top two of eight layers held 1.6 and 1.5 of their air.

**Cause.** `mix_below` did not know the top level, so the wall gathered the excess. Under `hold`, vertical diffusion likewise gathered air on the top level, and without a ground on the bottom one.

**Fix.** `mix_below` stops at the top level, for the boundary layer too. Vertical diffusion reflects at both walls, unless particles leave there.

**Cost.** Other bits where particles met those walls.

**Review.** An independent review tried tops at 1 and 200 hPa, with and without a ground. The air stayed even with vertical jumps of 400 m. Jumps of 1.3 km put 6% too much into the top tenth under 1 hPa, and jumps of 4 km doubled it: that is the error of too long a step.
