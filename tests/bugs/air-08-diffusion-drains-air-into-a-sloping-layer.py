"""Under turbulence, horizontal diffusion pumps air into a boundary layer whose top slopes: 1.39 at the ground, 0.13 aloft.

Promises: P505 (the layer "mirrors particles on either side"), P506 and P88 (well-mixed air stays so, within 3%).
The layer is 500 or 1,500 m deep, as over sea and land, on a grid of 0.25 degrees, with horizontal_diffusivity = 1e4.
The controls are a level top, the simple boundary layer, and no diffusion. The air is stable, to keep air-09 out.
Right: 1 everywhere.
Cause (from reading): Step::diffuse in src/physics/dispersion/step_loops.hpp mirrors a particle at depth_, which was
read before the horizontal jump. One that jumps sideways into a deeper layer stays there, and since diffusion acts
only above the layer, none jumps out. It is the sideways form of the drain that journal/turbulence.md mended.
"""

from air_lib import judge_mixing

DIFFUSION = "horizontal_diffusivity = 1e4"
EDDIES = "friction_velocity = 0.1, heat_flux = -20"
BOTH = f"{DIFFUSION}, {EDDIES}"
COAST = [1500, 1500, 500, 500]
judge_mixing(
    [
        ("with a level top", 0.25, [1000], BOTH),
        ("without turbulence", 0.25, COAST, DIFFUSION),
        ("without diffusion", 0.25, COAST, EDDIES + ", horizontal_diffusivity = 0"),
        ("with turbulence under a sloping top", 0.25, COAST, BOTH),
    ]
)
