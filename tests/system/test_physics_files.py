"""Which function of a physics file is the step, and whether the modules that it uses are those in its files."""

import os
import re
import subprocess
import sys
import time

import pytest
import tidewright as tw
from harness import tidewright, write_job
from python_fields import JET, QUIET
from tidewright.language.loading import load

HEAD = "import numpy as np\nimport tidewright as tw\n"
STEP = {"x": 0.5, "y": 0.5, "z": 0.5, "runtime": 0.25, "step": 0.25} | QUIET


def written(tmp_path, text):
    (tmp_path / "mine.py").write_text(text)
    return tmp_path / "mine.py"


AGEING = "@tw.physics(age=0.0)\ndef ageing(p, field, dt):\n    {}\n"


@pytest.mark.parametrize(
    "rest",
    [
        "control = tw.physics(tw.rk4)",
        "control = tw.physics(tw.rk4)\nif __name__ == '__main__':\n    ageing.debug()\n    tw.trace(control)",
        "from kernels import advect\nrun = tw.physics(advect)",
        "import kernels\nrun = kernels.whole",
        "physics = [tw.rk4, ageing]",
        "from kernels import advect\nphysics = (advect,)",
        "runs = {'control': [tw.rk4]}",
        "tw.physics(tw.rk4, ageing)",
        "from tidewright import physics as both\nboth(tw.rk4, ageing)",
        "[tw.rk4, ageing]",
        "[tw.rk4] + [ageing]",
        "def whole(p, field, dt):\n    tw.rk4(p, field, dt)\n    ageing(p, field, dt)",
        "def whole(q, f, h):\n    tw.rk4(q, f, h)\n    ageing(q, f, h)\nphysics = whole",
        "def whole(p, field, dt):\n    for step in (tw.rk4, ageing):\n        step(p, field, dt)",
        "import functools\nphysics = functools.partial(ageing, rate=2)",
        "def whole(p, field, dt, then=ageing):\n    tw.rk4(p, field, dt)\n    then(p, field, dt)",
        "def whole(q, f, dt, then=ageing):\n    tw.rk4(q, f, dt)\n    then(q, f, dt)",
        "def whole(p, f, h, *, ageing=ageing):\n    tw.rk4(p, f, h)\n    ageing(p, f, h)",
        "def whole(q, f, h, steps=(tw.rk4, ageing)):\n    for step in steps:\n        step(q, f, h)",
        "whole = lambda q, f, h, then=ageing: (tw.rk4(q, f, h), then(q, f, h))",
        "kernel = ageing\ndef whole(q, f, h, then=kernel):\n    tw.rk4(q, f, h)\n    then(q, f, h)",
        "def whole(q, f, h):\n    for s in (tw.rk4, ageing): s(q, f, h)",
        "STEPS = (tw.rk4, ageing)\ndef whole(q, f, h, steps=STEPS):\n    for s in steps: s(q, f, h)",
        "STEPS = (ageing,)\ndef whole(q, f, h, steps=STEPS):\n    tw.rk4(q, f, h)\n    steps[0](q, f, h)",
        "def whole(q, f, h, then=None):\n    then = then or ageing\n    tw.rk4(q, f, h)\n    then(q, f, h)",
        "def whole(q, f, h, then=ageing):\n    tw.rk4(q, f, h)\n    then(p=q, field=f, dt=h)",
        "def whole(*given):\n    for s in (tw.rk4, ageing): s(*given)",
        "def chain(*steps):\n    return lambda q, f, h: [s(q, f, h) for s in steps]\nwhole = chain(tw.rk4, ageing)",
        "def whole(q, f, h):\n    for s in (tw.rk4, ageing): s(q, f, 600)",
        "def sink(q, f, dt):\n    q.z += dt\n    return 0\nphysics = [sink]",
        "physics = [lambda p, field, dt: tw.rk4(p, field, dt)]",
        "physics = [ageing, ageing]\nprint(physics)",
        "steps = [tw.rk4, ageing]\nrun = tw.physics(steps)\nbare = [tw.euler]\ndef main(): print(run, bare)\nmain()",
        "class Whole:\n    def __call__(self, q, f, h): ageing(q, f, 1)\nwhole = Whole()",
        "class Whole:\n    def step(self, q, f, h): ageing(q, f, 1)\nwhole = Whole().step",
        'def whole(q=None, f=None, h=None): globals()["ageing"](q, f, h)',
        "import types\nkit = types.SimpleNamespace(then=ageing)\ndef whole(q, f, h): kit.then(q, f, h)",
        "import kernels\nkernels.then = ageing\ndef whole(q, f, h): kernels.then(q, f, h)",
        "def whole(q, f, h): ageing.steps()[0](q, f, h)",
        "def whole(q, f, h): ageing(q, f, h)\n@ageing.seed\ndef spin_up(p, field): whole(p, field, 1.0)",
        "import functools\n@functools.wraps(ageing)\ndef whole(*given): ageing(*given)",
        "a, b = [], [tw.rk4]\ndef add():\n    global a\n    a = a + b\nadd()",
        # These only trace it, but they too take three arguments.
        "def go(seeds, field, dt): tw.trace(ageing, field, seeds, step=dt)",
        "def go(seeds, field, dt, kernel=ageing): tw.trace(kernel, field, seeds, step=dt)",
        "def go(seeds, field, dt, kernel=ageing): print(seeds, field, kernel)",
        "def go(kernel=ageing, run=tw.trace, field=None): run(kernel, field, [])",
        "def go(a, b): tw.trace(ageing, a, b)\ndef sweep(a, b, c): go(a, b * c)",
        "from tidewright import trace\ndef go(a, b, c): trace(ageing, a, b, step=c)",
        "def go(a, b, c): ageing.debug(a, b, step=c)",
    ],
)
def test_a_file_whose_kernel_may_not_be_what_is_meant_is_refused(tmp_path, rest):
    (tmp_path / "kernels.py").write_text(HEAD + "def advect(p, field, dt): pass\nwhole = tw.physics(advect)")
    with pytest.raises(tw.BadInput, match="several physics|has no name"):
        load(written(tmp_path, HEAD + AGEING.format("run = 1; p.age += run") + rest))
    assert load(f"{tmp_path}/mine.py:ageing").__name__ == "ageing"


@pytest.mark.parametrize(
    ("before", "body", "after", "name"),
    [
        ("move = tw.physics(tw.rk4)", "move(p, field, dt)", "", "ageing"),
        ("ways = [tw.euler, tw.rk4]\nway = ways[1]", "way(p, field, dt)", "", "ageing"),
        ("ways = {}\na = tw.physics(tw.rk4)\nways[0] = a", "ways[0](p, field, dt)", "", "ageing"),
        ("from kernels import *\nothers = [np.exp, max, 1]", "pass", "steps = [ageing]", "ageing"),
        ("", "pass", "steps = [tw.rk4]\nsteps.append(ageing)\nrun = tw.physics(steps)", "rk4_ageing"),
        ("a, b = tw.physics(tw.rk4), tw.physics(tw.euler)", "pass", "c = tw.physics(a or b, ageing)", "rk4_ageing"),
        ("def linear(c, k, dt): return c - k * c * dt\nlaws = {1: linear}", "pass", "", "ageing"),
        ("", "pass", "@ageing.seed\ndef spin_up(p, field): ageing(p, field, 1.0)", "ageing"),
        ("", "pass", "for step in ageing.steps(): print(step)", "ageing"),
        ("speeds = [lambda p, field, dt: p.age / dt]", "pass", "", "ageing"),
        ("", "pass", "def spare(p, field, dt): tw.rk4(p, field, dt)", "ageing"),
        ("", "pass", "def exact(t, k, c):\n    def ageing(t): return t * k\n    return ageing(t) + c", "ageing"),
        ("", "pass", "def test(): ageing(object(), None, 1.0)\nageing.__name__, 1", "ageing"),
        ("", "pass", "def integrate(ageing, y, t): return ageing(y, t)", "ageing"),
        ("", "pass", "def exact(t, k):\n    def ageing(t, k): return t * k\n    return ageing(t, k)", "ageing"),
        ("", "pass", "def exact(t, k):\n    ageing = max\n    return ageing(t, k)", "ageing"),
        ("class Keys(dict):\n    __getattr__ = __call__ = dict.__getitem__", "pass", "keys = Keys()", "ageing"),
        ("a = [tw.rk4]", "pass", "b = [ageing]\ndef add(): a.extend(b)\nadd()\nc = tw.physics(a)", "rk4_ageing"),
        ("a = [tw.rk4]", "pass", "b = [ageing]\nlist.extend(a, b)\nc = tw.physics(a)", "rk4_ageing"),
        ("from kernels import *", "pass", "b = [ageing]\nlisted.extend(b)\nc = tw.physics(listed)", "rk4_ageing"),
    ],
)
def test_what_a_physics_is_made_from_is_no_second_one(tmp_path, before, body, after, name):
    (tmp_path / "kernels.py").write_text(HEAD + "whole = tw.physics(tw.rk4)\nlisted = [tw.rk4]")
    assert load(written(tmp_path, f"{HEAD}{before}\n{AGEING.format(body)}{after}")).__name__ == name


@pytest.mark.parametrize(
    "rest", ["def whole(q, f, h):\n    for s in (tw.rk4, ageing): s(q, f, 0.25)", "whole = [tw.rk4, ageing]"]
)
def test_each_line_that_is_printed_runs_the_step_that_it_names(tmp_path, rest):
    written(tmp_path, HEAD + AGEING.format("p.age += dt\n@ageing.seed\ndef _(p, field): p.age = 5") + rest)
    job = write_job(tmp_path, physics={"source": "mine.py"})
    lines = re.findall(r'^  (source = "(.*)")$', tidewright("reference", job, expect=2).stderr, re.MULTILINE)
    moved = float(tw.trace(tw.rk4, JET, **STEP).x[0, -1])
    assert moved != 0.5
    for (line, source), x in zip(lines, [0.5, moved], strict=True):
        ends = tw.trace(source, JET, **STEP).isel(trajectory=0, obs=-1)
        assert (ends.x, ends.age) == (x, 5.25)
        assert ",age" in tidewright("reference", job, "--set", f"physics.{line}").stdout
    assert (
        tw.reference(job, {"physics.source": "mine.py:whole"}, seeds={"x": 0.5, "y": 0.5, "z": 0.5, "note": "a"}).age[
            0, 0
        ]
        == 5
    )
    assert "mine.py:ageing" in tidewright("reference", job, "--set", "physics.source=mine.py:np", expect=2).stderr


@pytest.mark.parametrize("plain", [False, True])
def test_depth_is_never_changed_in_place_of_z(plain):
    def sink(p, field, dt):
        p.depth += dt

    for physics in (sink, tw.physics(sink, depth=0.0)):
        with pytest.raises(Exception, match=r"p\.z"):
            tw.trace(physics, JET, **STEP, plain=plain)

    @tw.physics(depth=0.75)
    def park(p, field, dt):
        p.z = p.depth

    assert tw.trace(park, JET, **STEP, plain=plain).z[0, -1] == 0.75


SESSION = """import importlib, os, pathlib, time
def edit(rate):
    time.sleep(0.02)
    pathlib.Path("rates.py").write_text(f"RATE = {rate}")
def seen():
    import tidewright as tw
    try:
        print(int(tw.trace("mine.py", %r, **%r).seen[0, -1]), flush=True)
    except tw.BadInput as error:
        print("refused" if "rates.py has been edited" in str(error) else error, flush=True)
""" % (JET, STEP)


@pytest.mark.parametrize(
    ("session", "expected"),
    [
        ("import laws; edit(2); seen()", "refused"),
        ("import laws, tidewright; edit(2); seen()", "refused"),
        ("edit(2); import laws; seen()", "2"),
        ("import laws; edit('1  # a day'); seen()", "1"),
        ("import laws; laws.RATE = 7; seen()", "7"),
        ("import tidewright; edit(2); import laws; laws.RATE = 7; seen()", "7"),
        ("import laws, rates; edit(22); importlib.reload(rates); seen(); importlib.reload(laws); seen()", "refused 22"),
        (
            "import tidewright, laws, rates; edit(22); importlib.reload(rates); edit(1); importlib.reload(laws); seen()",
            "refused",
        ),
        ("import laws; edit(2); time.sleep(0.1)\nif os.fork(): os.wait()\nelse: seen()", "refused"),
        # The same size in the same second, which Python's cache cannot tell apart.
        (
            "import tidewright; time.sleep(1 - time.time() % 1); edit(2); import rates; edit(3); importlib.reload(rates); seen()",
            "3",
        ),
    ],
)
def test_a_session_never_traces_an_old_copy_of_a_module(tmp_path, session, expected):
    (tmp_path / "rates.py").write_text("RATE = 1")
    (tmp_path / "laws.py").write_text("from rates import RATE")
    written(tmp_path, HEAD + "import laws\n@tw.physics(seen=0)\ndef mine(p, field, dt):\n    p.seen = laws.RATE\n")
    time.sleep(0.05)  # a process knows its start only to a tick
    environment = {name: value for name, value in os.environ.items() if not name.startswith("PYTHONDONT")}
    environment["PYTHONPATH"] = os.pathsep.join(sys.path)
    done = subprocess.run(
        [sys.executable, "-c", SESSION + session],
        cwd=tmp_path,
        env=environment,
        capture_output=True,
        text=True,
        check=True,
    )
    assert " ".join(done.stdout.split()) == expected


@pytest.mark.parametrize(
    ("source", "evidence"), [("mine.py", "being the only physics"), ("mine.py:ageing", "its name")]
)
def test_describe_says_which_step_was_chosen_and_why(tmp_path, source, evidence):
    written(tmp_path, HEAD + AGEING.format("pass"))
    assert (
        f"the step: ageing, by {evidence}"
        in tidewright("describe", write_job(tmp_path, physics={"source": source})).stdout
    )
