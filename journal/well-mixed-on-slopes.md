# Eddies cross between columns by the rule of Metropolis and Hastings

**The problem.** Turbulence had been tested over flat ground, under a level top. On slopes, an independent test found well-mixed air at 0.07 to 2.1 of its mixing ratio (air-08, air-09, air-10).
Two more results rested on the step's length (noted-15, dry-step).

## In the layer

The horizontal diffusivity varies with the depth, the heat, the stress and the wind's direction, and the top is a wall. Only the last option was built. The others were judged on paper.

| Option | Why, or why not |
|---|---|
| Thomson's drift | It needs moves that are short beside the grid. A step of 10 min moves 600 m, and Hanna's profiles jump where the stability changes. |
| Keep z/h, and weigh by the depth | It mends the top, but not the diffusivity, which differs twentyfold across a coast. |
| Metropolis, with the far column's variance from its profile at one height | In stable and neutral air the variance belongs to the whole vertical path, so the two directions would not balance. |
| Metropolis on both velocities and the distance | Refusals in a given time grow without bound as the step shrinks. |
| **Chosen:** walk both columns with the same random numbers, and judge the distance alone | Exact for any step and any grid |

Given the first height, the vertical eddy and the random numbers, a column's walk gives the variance of the move along the wind and across it. The move is drawn in the particle's column, and keeps its height above the ground.
It is taken with the chance (ρ′ N′)/(ρ N), where N is its normal density in each column, or 0 if it ends above the layer. That keeps the air's distribution, and leaves the random numbers independent of the place.
So the walk of whichever column was chosen is a sound vertical step. A refused particle stays, and its horizontal eddies turn round. An accepted one keeps the part of its eddies that is independent of the move.
Where the columns are alike every move is taken, and if a whole batch's are, the second walk is left out.

## Above the layer

A jump that would end in the layer is not made, as at the ground. The mirror that this replaces was right only under a level top, and for jumps that do not reach the ground.

## Results

`test_well_mixed.py` has eight cases, with grids of 1 to 28 km, steps of 2 to 60 min, coasts, ridges and peaks of 1,200 m. All eight fail with 0.17.0.

| | Before | Now |
|---|---|---|
| Those cases' worst cell, with 1.5 million particles | | 0.6 to 1.3%, which is about the noise |
| The scripts of air-08 and air-09 | 0.13 to 1.39; 0.07 to 2.1 | 0.97 to 1.05; 0.98 to 1.02, as their controls |
| A puff's spread under a top that varies by 10%, over that under a level one | 0.996 to 1.000 | 0.996 to 1.000 |
| Prairie Grass: FAC2, FB, NMSE | 0.933, −0.016, 0.057 | The same |
| ETEX: mass under 100 m, correlation | 1.019, 0.945 | The same |
| ETEX with 100,000 particles, in processor seconds, in turn with 0.16.0 | 4.2, 4.9, 4.3 | 6.8, 6.7, 6.0 |

Where one move spans a great contrast, many are refused, and the spread across it is too small. That goes as the step shrinks.

## Dry deposition without turbulence

`BoundaryLayer` is a step of its own, which places a particle once a step at most. To mix inside the dispersion instead would mix twice in every physics that lists both.
So the loss allows for the mixing. With the rate of mixing λ, the rate of loss k in the lowest 30 m, and their share s of the air, the layer decays at the lesser root of r² − (λ + k) r + λks = 0.

The deposit in 12 hours, at 3 cm/s with a mixing time of 3,000 s:

| Loss | Steps of 30 s | 10 min | 1 h |
|---|---|---|---|
| From the lowest 30 m alone, as before | 0.509 | 0.491 | 0.358 |
| A particle's mean loss, over all the paths that mixing could give it | 0.513 | 0.555 | 0.538 |
| The loss that gives the stepped layer that r, and its profile | 0.508 | 0.479 | 0.421 |
| **Chosen:** the same, with diffusion counted as the mixing that refills as much | 0.509 | 0.494 | 0.484 |

The second forgets that a depleted particle is likely to stay low. The third forgot diffusion, even at 0.1 m²/s. With the default mixing time and 1 cm/s, steps of 30 s to 2 h now agree within 1%, where the longest deposited half.
With no layer, pieces of a minute give the same within 3%.

A layer that diffusion renews within a step needs those pieces too (probe-03). This is the deposit in 6 hours with steps of 1 h, over that with steps of 30 s, at 10 m²/s:

| Depth | 1 cm/s, mixing time 600 s: before | Now | 3 cm/s, 3,000 s: before | Now |
|---|---|---|---|---|
| 25 m | 0.74 | 1.00 | 0.51 | 0.99 |
| 35 m | 0.79 | 0.99 | 0.57 | 0.96 |
| 100 m | 0.96 | 0.98 | 0.83 | 0.90 |
| 400 m | 1.01 | 1.00 | 0.95 | 0.95 |

Over depths of 25 to 600 m and 0.1 to 10 m²/s, the first setting is now within 6%, and the second within 11%. What is left comes with slow mixing, and pieces do not change it.

## What still needs short steps

These converge as the step shrinks, and are of first order in it.

- The wind, the simple layer's top and CAPE are sampled within a step, and are not cut at snapshots. Only `"atmosphere"` refuses a step that would pass over one of CAPE.
- Settling follows the simple layer's mixing, so a backward run's lowest metres are sampled just after particles have risen out of them.
