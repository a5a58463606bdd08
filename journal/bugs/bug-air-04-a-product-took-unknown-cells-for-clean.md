# air-04: a footprint times a flux took unknown cells for clean air

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_air.py`, `test_a_product_is_unknown_where_a_receptors_particles_may_have_met_the_flux`
- Found by: an independent test of 0.16.0

**How it showed.** A tower's particles left a regional wind on their way to a source. The product was 0 ppm for 4.84, with no warning.

**Cause.** The product had its own rule for losses, which knew only `missing_data`, and only for a class that never met the ground.

**Fix.** It asks `Losses`, as maps do. A value is NaN if a particle that its class lost may be over a cell in which its map emits. See [what is unknown](../what-is-unknown-stays-unknown.md).

**Cost.** One particle that ends on a fill value makes its receptor's product NaN.
