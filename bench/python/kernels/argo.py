import tidewright as tw

DRIFT, DEEP, TOP, SPEED, DRIFT_TIME, CYCLE = 0.5, 0.3, 0.7, 4.0, 0.3, 0.6


@tw.physics(phase=0, drift_age=0.0, age=0.0, seen=0.0)
def argo(p, field, dt):
    if p.phase == 0:
        p.z -= SPEED * dt
        if p.z <= DRIFT:
            p.z, p.phase = DRIFT, 1
    elif p.phase == 1:
        p.drift_age += dt
        if p.drift_age >= DRIFT_TIME:
            p.drift_age, p.phase = 0, 2
    elif p.phase == 2:
        p.z -= SPEED * dt
        if p.z <= DEEP:
            p.z, p.phase = DEEP, 3
    elif p.phase == 3:
        p.z += SPEED * dt
        p.seen = field.u(p)
        if p.z >= TOP:
            p.z, p.phase = TOP, 4
    elif p.age > CYCLE and p.uniform() < 0.01:  # it waits for a satellite, so the floats get out of step
        p.age, p.phase = 0, 0
    p.age += dt
    tw.rk4(p, field, dt)
