# gauge-05: a particle that leaves by a side makes a product NaN

- Class: other promise
- State: open
- Test: `tests/bugs/gauge-05-leaving-by-a-side-spoils-a-product.py`
- Found by: an independent test

**How it showed.** Under `top_and_bottom = "leave"`, on levels up to 300 hPa, a tower's particles stayed 50 m above the ground and left by the west side. The grid lay within the wind.
The product with a flux was NaN, with a warning (P493). With levels up to 200 hPa the same trajectories give a value. By the code, every field on heights is like the first.
0.16.0 gives the right value.

**Cause.** `Losses::add` (src/export/losses.cpp) counts every departure as past the levels if the grid has layers, and `height_min` puts a top of 300 hPa at the ground.

**What might mend it.** Read the last record's z for a product too.
