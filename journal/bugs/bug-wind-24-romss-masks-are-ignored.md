# wind-24: ROMS's masks are ignored

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_field_audit.py`, `test_currents_on_the_land_of_a_mask`
- Found by: an independent test (wind)

**How it showed.** Particles crossed land in `u_eastward`, and where only `mask_u` was kept.

**Cause.** Only `mask_rho` was used, and only on the C-grid.

**Fix.** Where no mask is applied, the audit refuses a current on a mask's land.

**Cost.** `submit` reads one level of each current. Such files must be masked first.
