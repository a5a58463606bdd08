"""Three species that react, in 40 substeps. It is nearly all its own arithmetic, which C++ keeps in registers."""

import tidewright as tw

SUBSTEPS = 40


@tw.physics(a=1.0, b=0.5, c=0.25)
def chemistry(p, field, dt):
    tw.rk4(p, field, dt)
    rate = 1 + p.z * (0.5 + p.z * (0.25 + 0.125 * p.z))
    h = dt / SUBSTEPS
    for _ in range(SUBSTEPS):
        first, second, third = rate * p.a * p.b, 2 * p.b * p.c, 0.5 * p.c
        p.a += h * (third - first)
        p.b += h * (first - second)
        p.c += h * (second - third)
