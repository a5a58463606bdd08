"""ash.cpp, in Python."""

from typing import Any

import numpy as np
import tidewright as tw


@tw.physics(mass=(1.0, "kg"), size=0)  # type: ignore[untyped-decorator]
def ash(p: Any, field: Any, dt: float) -> None:
    tw.rk4(p, field, dt)
    time, metres = p.time + dt, np.sqrt(2 * 50 * dt)
    p.move(metres * p.normal(), metres * p.normal())

    layer = field.blh(p.x, p.y, p.z, time)
    falling = 0.002 * (1 + 4 * p.size) * (1.2 / field.air_density(p.x, p.y, p.z, time)) ** 0.4
    height = field.height(p.x, p.y, p.z, time)
    for _ in range(3):
        diffusivity = 30.0 if height < layer else 0.1
        height = abs(height - falling * dt / 3 + np.sqrt(2 * diffusivity * dt / 3) * p.normal())
        if height < 50:
            p.mass *= np.exp(-falling * dt / 3 / 50)
    p.z = field.z_at_height(p.x, p.y, p.z, time, height)


@ash.seed  # type: ignore[untyped-decorator]
def seed(p: Any, field: Any) -> None:
    p.size = p.id % 3


@ash.record  # type: ignore[untyped-decorator]
def record(p: Any, field: Any) -> dict[str, Any]:
    return {
        "height": (field.height(p), "m"),
        "temperature": (field.air_temperature(p), "K"),
        "mass": (p.mass, "kg"),
        "size": p.size,
    }
