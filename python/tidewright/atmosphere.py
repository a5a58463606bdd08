"""The parts of the built-in physics "atmosphere", as steps for a Python physics. See docs/atmosphere.md.

Call each after the wind has moved the particle. They have the parameters of the C++ ones, and their bits.
"""

from typing import Any

import numpy as np

from .language.api import Field, Particle, ceiling, convective_energy, diffuse, mix_below

__all__ = ["boundary_layer", "convection", "decay", "diffusion", "mix_below"]


def _happens(p: Particle, dt: float, mean_time: float) -> Any:
    assert mean_time >= 0, "a mixing time must not be negative"
    return mean_time == 0 or p.uniform() < -np.expm1(-abs(dt) / mean_time)


def _top(p: Particle, field: Field, dt: float, variable: str | None, height: float) -> Any:
    return ceiling(p, field, variable, p.time + dt) if variable else height


def diffusion(
    p: Particle, field: Field, dt: float, horizontal_diffusivity: float = 50.0, vertical_diffusivity: float = 0.1
) -> None:
    assert horizontal_diffusivity >= 0 and vertical_diffusivity >= 0, "a diffusivity must not be negative"
    diffuse(p, p.time + dt, dt, horizontal_diffusivity, vertical_diffusivity)


def boundary_layer(
    p: Particle,
    field: Field,
    dt: float,
    boundary_layer: str | None = None,
    boundary_layer_height: float = 0.0,
    mixing_time_s: float = 600.0,
) -> None:
    if (boundary_layer is not None or boundary_layer_height > 0) and _happens(p, dt, mixing_time_s):
        mix_below(p, p.time + dt, _top(p, field, dt, boundary_layer, boundary_layer_height))


def convection(
    p: Particle,
    field: Field,
    dt: float,
    cape: str | None = None,
    cape_min: float = 200.0,
    cloud_top: str | None = None,
    cloud_top_height: float = 10_000.0,
    convection_time_s: float = 3600.0,
) -> None:
    if cape and _happens(p, dt, convection_time_s) and convective_energy(p, field, cape, p.time + dt) > cape_min:
        mix_below(p, p.time + dt, _top(p, field, dt, cloud_top, cloud_top_height))


def decay(p: Particle, field: Field, dt: float, half_life_days: float = 0.0) -> None:
    """The physics must have the keyword `mass`."""
    assert half_life_days >= 0, "a half-life must not be negative"
    if half_life_days > 0:
        p.mass *= np.exp2(-abs(dt) / (86400 * half_life_days))
