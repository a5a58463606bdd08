"""Under a simple boundary layer of some 30 m, a step of an hour deposits a quarter too little. The control has no layer.

Promise: P372.
Cause: diffusing_to_the_ground() in src/physics/dispersion/step_loops.hpp gives no brief pieces if there is any layer, though only diffusion refills so shallow a one.
"""

from wind_lib import *


def case(**layer):
    def error():
        release = {"name": "a", "place": [10, 0], "height": [0, 1000], "mass": 1.0, "count": 5000}
        parameters = {"dry_velocity": 0.01, "vertical_diffusivity": 10} | layer
        short, long = (1 - mass_left(weather(), release, parameters, "6h", step) for step in ("30s", "1h"))
        return None if abs(long / short - 1) < 0.1 else f"deposits {long:.3f}, for {short:.3f} with steps of 30 s"

    return error


judge({"no layer": case()}, doubtful={f"a layer of {depth} m": case(boundary_layer_height=depth) for depth in (25, 35)})
