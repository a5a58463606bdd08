# wind-12: a reversed grid blows backward despite its angle

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_field_audit.py`, `test_a_grid_that_was_turned_round_against_its_angle`
- Found by: an independent test (wind)

**How it showed.** With rows and columns both reversed, WRF's U10 and ROMS's currents blew backward.

**Cause.** COSALPHA was read only for a variable on WRF's faces.

**Fix.** Every mesh with winds along it is held against the model's angle or its cosine. The check for WRF alone is gone.

**Cost.** `submit` reads that array. Such files are refused.
