import tidewright as tw


@tw.physics()
def plain(p, field, dt):
    tw.rk4(p, field, dt)
