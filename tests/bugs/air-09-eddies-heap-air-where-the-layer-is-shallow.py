"""On a grid of 2 km, turbulence alone heaps well-mixed air where a convective layer is shallow: 0.07 to 2.1.

Promises: P506 and P88 (well-mixed air stays so, within 3%), P505 (the layer mirrors particles on either side).
The layer is 500 or 1,500 m deep, as at a coast, and there is no horizontal diffusion, so this is not air-08.
The controls are a level top, and the same slopes with the simple boundary layer.
Right: 1 everywhere.
Cause (from reading): Walk in src/physics/dispersion/eddy_loops.hpp takes the depth and the deviations at the step's
start. Its horizontal diffusivity grows with the depth, and it has no drift for that. Step::move in step_loops.hpp
then keeps the height, so eddies carry particles sideways out through the top, and none back in.
"""

from air_lib import judge_mixing

STILL = "horizontal_diffusivity = 0"
EDDIES = STILL + ", friction_velocity = 0.3, heat_flux = 150"
COAST = [1500, 1500, 500, 500]
judge_mixing(
    [
        ("with a level top", 0.03, [1000], EDDIES),
        ("without turbulence", 0.03, COAST, STILL),
        ("with turbulence under a sloping top", 0.03, COAST, EDDIES),
    ]
)
