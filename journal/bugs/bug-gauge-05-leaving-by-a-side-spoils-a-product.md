# gauge-05: a particle that leaves by a side makes a product NaN

- Class: other promise
- State: fixed
- Test: `tests/system/test_unknown_air.py`, `test_a_product_under_a_low_open_top_is_unknown_only_if_a_particle_left_by_it`
- Found by: an independent test

**How it showed.** Under `top_and_bottom = "leave"`, on levels up to 300 hPa, a tower's particles stayed 50 m above the ground and left by the west side. The grid lay within the wind.
The product with a flux was NaN, with a warning (P493). With levels up to 200 hPa the same trajectories give a value. By the code, every field on heights is like the first.
0.16.0 gives the right value.

**Cause.** `Losses::add` (src/export/losses.cpp) counts every departure as past the levels if the grid has layers, and `height_min` puts a top of 300 hPa at the ground.

**Fix.** A product whose lowest layer may reach past the top reads each last record's z. That costs reading the tracks' values, in such jobs only. Under a low top on heights, a particle in the lower half of the levels' depth counts as clear of it.
