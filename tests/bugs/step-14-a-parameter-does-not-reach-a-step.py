"""A Python step that names a job's parameter after `*args` silently runs with its default, if another step takes it too.

Here `scale = 5` reaches one of two steps, and the other uses 1. The job is done. Broken: P73, P70 (later arguments are
the job's parameters). The control spells out (p, field, dt).

Cause: python/tidewright/language/physics.py, parameters_for(): it skips the first three entries of the signature,
whatever their kinds, and check_parameters() is content if any one function takes the name.
"""

from step_lib import *

PHYSICS = """
def first(p, field, dt, scale=1.0):
    p.a = scale
def second(%s, scale=1.0):
    p.b = scale
both = tw.physics(first, second, a=0.0, b=0.0)
"""
with scratch() as folder, Cluster(folder) as cluster:
    for code, arguments in ((2, "p, field, dt"), (1, "p, *unused")):
        got = cluster.trace(
            write_job(folder, f"both{code}.py", PHYSICS % arguments, more="parameters = { scale = 5.0 }")
        )
        if code == 1 and got.returncode == 2:
            verdict(0, "it is refused: " + said(got))
        if (values := {row["b"] for row in last_rows(got.stdout)}) != {"5"}:
            verdict(
                code,
                f"in a done job, `second({arguments}, scale=1.0)` got {values} for the job's scale = 5 {said(got)}",
            )
verdict(0, "both steps got the parameter")
