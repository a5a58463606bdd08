"""Fehlberg's pair, with as many substeps as each particle needs. It is mostly its own arithmetic."""

import numpy as np
import tidewright as tw

C = (1 / 4, 3 / 8, 12 / 13, 1.0, 1 / 2)
A = (
    (1 / 4,),
    (3 / 32, 9 / 32),
    (1932 / 2197, -7200 / 2197, 7296 / 2197),
    (439 / 216, -8.0, 3680 / 513, -845 / 4104),
    (-8 / 27, 2.0, -3544 / 2565, 1859 / 4104, -11 / 40),
)
B = (16 / 135, 0.0, 6656 / 12825, 28561 / 56430, -9 / 50, 2 / 55)
E = (1 / 360, 0.0, -128 / 4275, -2197 / 75240, 1 / 50, 2 / 55)
TOLERANCE = 5e-10


def weighed(weights, winds):
    return [sum(w * wind[axis] for w, wind in zip(weights, winds)) for axis in range(3)]


@tw.physics(h=1.0, tries=0.0)
def adaptive(p, field, dt):
    left = dt
    while left > 0:
        h, t = min(p.h, left), p.time + (dt - left)
        winds = [field.wind(p.x, p.y, p.z, t)]
        for c, a in zip(C, A):
            u, v, w = weighed(a, winds)
            winds = winds + [field.wind(p.x + h * u, p.y + h * v, p.z + h * w, t + c * h)]
        u, v, w = weighed(E, winds)
        error = h * np.sqrt(u**2 + v**2 + w**2)
        if error <= TOLERANCE or h < dt / 16:
            u, v, w = weighed(B, winds)
            p.x, p.y, p.z = p.x + h * u, p.y + h * v, p.z + h * w
            left -= h
            if error < TOLERANCE / 10:
                p.h = min(2 * p.h, dt)
        else:
            p.h = h / 2
        p.tries += 1
