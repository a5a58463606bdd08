# Heights for each point: nothing is regridded, and each variable stays on its own points

**The problem.** WRF's and ICON's levels follow the ground, and only a 3-D variable says where they are. WRF's winds also lie on the faces of its cells.

| Option | Share of the real WRF case's tolerance | |
|---|---|---|
| Put the winds on plain heights first | 0.56, by an independent review | It loses the levels near the ground. |
| Average faces to centres as a brick is filled | 0.49, by the same review | Parts need one more point than their brick, throughout the supply. |
| **Chosen:** interpolate each variable on its own points | 0.01 | Three interpolations for a wind, and not one. Reading does not change. |

The heights are ordinary scalars in bricks of whole columns. An axis has one more point if some variable is on faces across it, and the others repeat their last.
A mesh's locator does not know of that point. Extrapolating over the last half cell would have been simpler, and would have ignored the outermost faces.

**Evidence.** Which end is the ground is read from a column of the heights, so no convention is trusted. A variable is on half levels only if it has one more, with numbers that enclose the wind's.
A cut can leave w with as many levels as u, and the same numbers; that is refused unless the two share a dimension. WRF's faces must lie around its centres, by `XLONG_U` and `XLONG_V`.

**How we know.** A flow that is linear in longitude, latitude and height has a closed form. It is written over 2 km of relief, on a Lambert map that is turned by 28°, with levels that move in time.
After two hours, WRF's layout is within 3 m across and 5 mm in height, and ICON's within 0.4 m and 0.4 mm.
An independent review turned the air about a tilted axis, on Lambert, Mercator, both polar and rotated maps, and ended within 23 m. Real output over Tibet agreed with its own integrator within 11 m in 59 km.

**A vertical speed on pressure levels** becomes −ρgw as a brick is filled, so the kernels do not change. That leaves out how the pressure changes at a fixed height.
With `level_heights` nothing is left out, so the message offers that first.

## Speed

`reference --fast --threads=1`, RK4, 10,000 particles on the tests' fields; processor time of one run on a busy machine, with its start.

| ns a step | By the definition alone | Now |
|---|---|---|
| WRF | 2,860 | 610 |
| ICON | 1,880 | 530 |
| Hybrid levels on a map | 1,450 | 47 |
| For comparison: pressure levels on a map; hybrid levels on axes | | 27; 9 |

Hybrid levels on a map use the existing vector kernels, on positions that are counted in cells. For heights, two changes were made together: a batch reads the brick in focus directly,
and a level is found by a walk from a guess, and not by bisection. The guess comes from z and the axis, never from the last step, so levels that cross cannot make the bits depend on batches.

**Not done:** vectors for heights. Each lane would keep the corners of its layer, as `AirLanes` does, and `PH + PHB` would be added as a brick is filled.

**A wrong guess.** `top_level` gave the lower wall, as is right for pressures, so the boundary layer put every particle on the ground. The batch form was right, and so the cluster's bits differed too.
