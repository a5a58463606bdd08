"""In a condition, a recorded variable that has a method's name is the method, and `==` or `!=` silently compare that.

A physics may have the keywords `first`, `previous` and `history`, and writes them as `p.first`. In a scan,
`p.first == 1` then finds nothing, and `p.first != 1` finds everything, with exit 0. Only `<` and `>` are refused.
The page says to write `p.recorded("first")`, but nothing tells a user who did not.

Promise: P277, P178; P298 (what is outside the subset is refused).
Cause: python/tidewright/language/api.py Record: its properties and Particle's methods come before __getattr__, and the
compiler folds `==` and `!=` of such an object and a number to a constant.
"""

from query_lib import *

Path("marks.py").write_text("""import tidewright as tw
@tw.physics(first=0, mark=0)
def step(p, field, dt):
    tw.rk4(p, field, dt)
    p.first = p.mark = 1 if p.id < 2 else 0
@step.seed
def _(p, field):
    p.first = p.mark = 1 if p.id < 2 else 0
""")
with cluster() as lab:
    job = done(lab, jet(physics={"source": "marks.py"}))

    def found(condition):
        return table("scan", job.id, condition).trajectory

    case("control: p.mark == 1", [0, 1], lambda: found("p.mark == 1"), control=True)
    case('control: p.recorded("first") == 1', [0, 1], lambda: found('p.recorded("first") == 1'), control=True)
    case("p.first == 1", [0, 1], lambda: found("p.first == 1"))
    case("p.first != 1", [2, 3, 4], lambda: found("p.first != 1"))
verdict("`p.first == 1` finds nothing, though the recorded `first` is 1")
