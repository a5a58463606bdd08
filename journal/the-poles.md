# Near a pole, only the step changes coordinates

**The problem.** Degrees east grow without bound near a pole, so RK4 in longitude and latitude fails there. Solid rotation over a
pole, on a 1° grid, must stay within 100 m an hour.

**Options.** Only the last was built; the others were weighed by reasoning.

| | |
|---|---|
| Three-dimensional vectors everywhere | Smooth, but every stage of every particle needs an arctangent to find its cell. |
| Turn the corners' winds onto the polar plane, and interpolate there | Needs a sine and a cosine for each corner. East and north are already smooth along a meridian, right up to the pole. |
| **Chosen:** interpolate east and north as usual. Take a step on the stereographic plane if any stage is beyond 82° | 1% of the globe takes the slow path. Elsewhere a stage costs a polynomial and a division. |

A grid with no row at the pole is interpolated across it, between opposite longitudes, with east and north turned round.

**How we know.** `Sphere.SolidRotationCrossesThePolesWithinTenMetresAnHour` uses ten-minute steps for two days on three kinds of grid,
with particles that start on the poles. Two days forward and two back return within a metre.

**What is missed.** A user's own scheme that adds up degrees is not helped. `field.moved` is there for that.

**What it costs.** About ten times a plain step, even though a batch now [takes its stages together](hunting-for-cliffs.md).
