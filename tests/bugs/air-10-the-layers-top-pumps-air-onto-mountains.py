"""Under turbulence, the default diffusion pumps the air just above the boundary layer from valleys onto ridges.

Promises: P88 and P506 (well-mixed air stays so, within 3%), P505. It is science-07 again, a layer higher.
Ridges of 600 m, a grid of 2 km, calm, and a layer of 500 m everywhere. After 12 hours the air from 500 to 800 m
above the ground should still be even. The controls are flat ground, and the ridges with the simple boundary layer.
Right: 1 everywhere.
Cause (from reading): Step::diffuse in src/physics/dispersion/step_loops.hpp lifts a particle whose horizontal jump
ended inside the layer to its mirror image above the top. No jump leads back down, so each is a step uphill.
FieldView::jumped avoids that at the ground by not making the jump.
"""

from air_lib import judge_hills

EDDIES = ", friction_velocity = 0.3, heat_flux = 0"
judge_hills(0.03, [("over flat ground", 0, EDDIES), ("without turbulence", 600, ""), ("with turbulence", 600, EDDIES)])
