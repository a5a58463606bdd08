"""A sonde that records at every step: its keywords, the field, and what it works out from them."""

import numpy as np
import tidewright as tw


def step(p: tw.Particle, field: tw.Field, dt: float) -> None:
    tw.rk4(p, field, dt)
    p.age += dt
    p.ozone *= np.exp(-dt * (1e-6 if p.z < 500 else 4e-6))


def readings(p: tw.Particle, field: tw.Field) -> dict[str, object]:
    u, v, _ = field.wind(p)
    return {
        "age": (p.age, "s"),
        "ozone": np.float32(p.ozone),
        "speed": (np.sqrt(u * u + v * v), "m s-1"),
        "w": field.w(p),
    }


sonde = tw.physics(step, age=0.0, ozone=1.0)
sonde.record(readings)
