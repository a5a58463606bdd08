"""The step of ../fleet/co2.cpp, in Python."""

import math
from typing import Any

import tidewright as tw


@tw.physics(mass=1.0)  # type: ignore[untyped-decorator]
def co2(p: Any, field: Any, dt: float) -> None:
    tw.rk4(p, field, dt)
    width = math.sqrt(24 * 5e4 * dt)
    p.move(width * (p.uniform() - 0.5), width * (p.uniform() - 0.5))
    p.mass *= math.exp(-dt / 4e6)
