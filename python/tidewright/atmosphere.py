"""The parts of the built-in physics "atmosphere", as steps for a Python physics. See docs/atmosphere.md.

Call each after the wind has moved the particle. They have the parameters of the C++ ones, and their bits.
"""

from typing import Any

import numpy as np

from .language.api import Field, Particle, ceiling, convective_energy, diffuse, disperse, mix_below
from .language.physics import physics

__all__ = ["boundary_layer", "convection", "decay", "diffusion", "dispersion", "mix_below"]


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


Input = str | float | None  # a variable's name, or a number in SI units
Scavenging = tuple[float, float] | None


def _dispersion(
    p: Particle,
    field: Field,
    dt: float,
    horizontal_diffusivity: float | None = None,
    vertical_diffusivity: float | None = None,
    boundary_layer: str | None = None,
    boundary_layer_height: float | None = None,
    mixing_time_s: float | None = None,
    stress_x: Input = None,
    stress_y: Input = None,
    friction_velocity: Input = None,
    heat_flux: Input = None,
    density: float | None = None,
    diameter: float | None = None,
    dry_velocity: Input = None,
    surface_resistance: Input = None,
    gas_diffusivity: float | None = None,
    roughness: Input = None,
    rain: Input = None,
    convective_rain: Input = None,
    rain_top: Input = None,
    cloud_base: Input = None,
    washout: Scavenging = None,
    rainout: Scavenging = None,
    snow_washout: Scavenging = None,
    snow_rainout: Scavenging = None,
) -> None:
    if diameter is not None and p.diameter == 0:
        p.diameter = diameter
    disperse(
        p,
        p.time + dt,
        dt,
        horizontal_diffusivity=horizontal_diffusivity,
        vertical_diffusivity=vertical_diffusivity,
        boundary_layer=boundary_layer,
        boundary_layer_height=boundary_layer_height,
        mixing_time_s=mixing_time_s,
        stress_x=stress_x,
        stress_y=stress_y,
        friction_velocity=friction_velocity,
        heat_flux=heat_flux,
        density=density,
        diameter=diameter,
        dry_velocity=dry_velocity,
        surface_resistance=surface_resistance,
        gas_diffusivity=gas_diffusivity,
        roughness=roughness,
        rain=rain,
        convective_rain=convective_rain,
        rain_top=rain_top,
        cloud_base=cloud_base,
        washout=washout,
        rainout=rainout,
        snow_washout=snow_washout,
        snow_rainout=snow_rainout,
    )


# Diffusion, turbulence, settling and deposition: see docs/dispersion.md.
dispersion = physics(
    _dispersion,
    mass=(1.0, "kg"),
    diameter=(0.0, "m"),
    dry=(0.0, "kg s-1"),
    wet=(0.0, "kg s-1"),
    eddy_u=0.0,
    eddy_v=0.0,
    eddy_w=0.0,
    depletion=0.0,  # tw::Parcel::deposited
)


def _record(p: Particle, field: Field) -> dict[str, tuple[Any, str]]:
    rates = "kg s-1"
    return {
        "mass": (p.mass, "kg"),
        "diameter": (p.diameter, "m"),
        "dry": (p.dry, rates),
        "wet": (p.wet, rates),
        "deposit": (p.dry + p.wet, rates),
    }


dispersion.record(_record)
