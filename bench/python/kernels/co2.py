import numpy as np
import tidewright as tw


@tw.physics(mass=1.0)
def co2(p, field, dt):
    tw.rk4(p, field, dt)
    p.mass *= np.exp(-dt / 4e6)
    if p.mass < 1e-3:
        p.stop()
