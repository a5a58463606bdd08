import tidewright as tw


@tw.physics()
def by_hand(p, field, dt):
    u1, v1, w1 = field.wind(p)
    u2, v2, w2 = field.wind(p.x + dt / 2 * u1, p.y + dt / 2 * v1, p.z + dt / 2 * w1, p.time + dt / 2)
    u3, v3, w3 = field.wind(p.x + dt / 2 * u2, p.y + dt / 2 * v2, p.z + dt / 2 * w2, p.time + dt / 2)
    u4, v4, w4 = field.wind(p.x + dt * u3, p.y + dt * v3, p.z + dt * w3, p.time + dt)
    p.x += dt / 6 * (u1 + 2 * u2 + 2 * u3 + u4)
    p.y += dt / 6 * (v1 + 2 * v2 + 2 * v3 + v4)
    p.z += dt / 6 * (w1 + 2 * w2 + 2 * w3 + w4)
