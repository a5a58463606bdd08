"""smoke.cpp, in Python."""

from typing import Any

import numpy as np
import tidewright as tw


@tw.physics(mass=(1.0, "kg"), speed=0.0, age=0.0)  # type: ignore[untyped-decorator]
def smoke(p: Any, field: Any, dt: float) -> None:
    tw.rk4(p, field, dt)
    time = p.time + dt
    layer = field.blh(p.x, p.y, p.z, time)
    for _ in range(2):
        height = field.height(p.x, p.y, p.z, time)
        sigma = 0.1 + 0.8 * (1 - height / layer) ** 0.75 if height < layer else 0.05
        memory = np.exp(-dt / 2 / (200 if height < layer else 600))
        p.speed = memory * p.speed + sigma * np.sqrt(1 - memory * memory) * p.normal()
        p.z = field.z_at_height(p.x, p.y, p.z, time, abs(height + p.speed * dt / 2))
        p.mass *= np.exp(-3e-3 * np.exp(-1500 / field.air_temperature(p.x, p.y, p.z, time)) * dt / 2)
    p.age += dt


@smoke.record  # type: ignore[untyped-decorator]
def record(p: Any, field: Any) -> dict[str, Any]:
    return {"mass": (p.mass, "kg"), "size": 0 if p.age < 3600 else 1 if p.age < 10800 else 2}
