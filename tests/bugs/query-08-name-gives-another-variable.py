"""A recorded variable's own name selects another variable, if the two differ only in a character that exports replace.

A physics records "pm2.5" and "pm2_5". `read` heads its columns with those names, but `read --variables pm2_5` prints
the column pm2.5, and `scan 'p.pm2_5 == 2'` tests pm2.5 and prints no row, though its own column pm2_5 is 2 in all.
In an export, the name that needed no change is the one that is renamed.

Promise: P274, P178, P277.
Cause: src/export/layout.cpp free_name lets a changed name take one that a later column has as it stands, and
src/cli/selection_options.cpp columns_in prefers exported names to recorded ones without noticing that both fit.
python/tidewright/language/api.py Record.recorded guesses the exported name likewise.
"""

from query_lib import *

PHYSICS = """import tidewright as tw
@tw.physics()
def step(p, field, dt):
    tw.rk4(p, field, dt)
@step.record
def _(p, field):
    return {"%s": 1.0, "pm2_5": 2.0}
"""
with cluster() as lab:
    for other, control in [("pm10", True), ("pm2.5", False)]:
        Path("names.py").write_text(PHYSICS % other)
        job = done(lab, jet(2, physics={"source": "names.py"}))
        case(
            f"beside {other}: --variables pm2_5",
            [2],
            lambda: table("read", job.id, "--variables", "pm2_5").iloc[0, 2:],
            control=control,
        )
        case(
            f"beside {other}: p.pm2_5 == 2",
            [0, 1],
            lambda: table("scan", job.id, "p.pm2_5 == 2").trajectory,
            control=control,
        )
verdict("--variables pm2_5 and p.pm2_5 give the variable pm2.5")
