import numpy as np
import tidewright as tw

DIFFUSIVITY = 1e-6


@tw.physics(mass=1.0)
def kicked(p, field, dt):
    kick = np.sqrt(2 * DIFFUSIVITY * dt)
    p.move(kick * p.normal(), kick * p.normal())
    tw.rk4(p, field, dt)
    p.mass *= np.exp(-abs(field.u(p)) * dt)
    if p.mass < 0.05:
        p.stop()
