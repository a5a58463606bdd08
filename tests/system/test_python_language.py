"""Physics in Python: the compiler against Python itself, and against the same physics in C++."""

import collections
import contextlib
import enum
import functools
import itertools
import math
import os
import textwrap

import model_levels as model
import numpy as np
import pytest
import python_programs
import tidewright as tw
import xarray as xr
from harness import ROOT, Reference, tidewright, write_job
from python_fields import QUIET, globe
from tidewright.language.loading import load

GYRE = {"source": "double-gyre", "cells": [64, 32], "interval": 0.25}
PROGRAMS = int(os.environ.get("PYTHON_PROGRAMS", 60))
HEAD = "import math, random\nimport numpy as np\nimport tidewright as tw\n"
AGEING = "@tw.physics(age=0.0)\ndef ageing(p, field, dt):\n    {}\n"


def traced(physics, **more):
    return tw.trace(
        physics, GYRE, **{"start": 0, "end": 0.3, "step": 0.1, "count": 45, "progress": False, "threads": 1} | more
    )


def assert_same_bits(a, b):
    xr.testing.assert_equal(a, b)
    assert a.tidewright_digest == b.tidewright_digest


def written(tmp_path, text):
    (tmp_path / "mine.py").write_text(text)
    return tmp_path / "mine.py"


def with_body(tmp_path, body):
    """The body begins at line 7."""
    head = HEAD + "TABLE = np.arange(3.0)\n@tw.physics(mass=1.0)\ndef mine(p, field, dt):\n"
    return load(written(tmp_path, head + textwrap.indent(body, "    ") + "\n"))


@pytest.mark.parametrize("seed", range(PROGRAMS))
def test_a_generated_program_does_what_python_does(tmp_path, seed):
    physics = load(written(tmp_path, python_programs.program(seed)))
    assert_same_bits(traced(physics, record_every=0.1), traced(physics, record_every=0.1, plain=True))


def test_every_function_agrees_with_python(tmp_path):
    from tidewright.language.library import RULES

    calls = []
    for module, prefix in ((math, "math"), (np, "np")):
        for name, function in vars(module).items():
            if (
                callable(function)
                and function.__hash__
                and function in RULES
                and function not in (np.interp, np.float32)
            ):
                count = 3 if name in ("clip", "where") else getattr(function, "nin", 1)
                count = 2 if name in ("atan2", "copysign", "fmod", "pow", "hypot") else count
                first = (
                    "p.x + 1"
                    if "acosh" in name or "arccosh" in name
                    else "p.y"
                    if "log" in name or "sqrt" in name or "pow" in name
                    else "p.y - 0.5"
                )
                calls.append(f"{prefix}.{name}({', '.join([first, 'p.x - 1', 'p.x'][:count])})")
    calls += ["math.log(p.x, 3)", "p.x ** p.y", "2 ** p.id", "10 ** -3", "divmod(p.x, -0.3)[0]", "np.exp(0.37)"]
    calls += ["np.interp(p.x, [0.5, 1, 1.5], [1, 5, 2], left=-1, right=9)", "math.hypot(p.x, p.y, 2)", "pow(p.x, 3)"]
    assert len(calls) > 90
    columns = ", ".join(f"'c{n}': float({call})" for n, call in enumerate(calls))
    physics = load(
        written(tmp_path, HEAD + f"it = tw.physics(tw.rk4)\n@it.record\ndef _(p, field):\n    return {{{columns}}}\n")
    )
    ours, pythons = traced(physics), traced(physics, plain=True)
    for n, call in enumerate(calls):
        np.testing.assert_allclose(ours[f"c{n}"], pythons[f"c{n}"], rtol=1e-13, atol=1e-15, err_msg=call)


@pytest.mark.parametrize("name", sorted(path.stem for path in (ROOT / "bench/python/kernels").glob("*.py")))
def test_it_has_the_bits_of_the_same_physics_in_cpp(tmp_path, cluster, name):
    def job(suffix):
        source = ROOT / f"bench/python/kernels/{name}.{suffix}"
        return write_job(tmp_path, "jet", name=suffix, physics={"source": str(source)}, particles={"count": 300})

    expected = Reference(job("cpp"))
    assert Reference(job("py")).csv == expected.csv
    done = tw.Cluster(cluster.file).submit(job("py")).wait(progress=False)
    assert done.status()["digest"] == expected.digest


def test_the_air_and_its_processes_are_those_of_cpp(tmp_path):
    values = model.VALUES | {"cape": model.VALUES["ps"] - 80e3, "blh": model.VALUES["ps"] / 80}
    model.write_cf(tmp_path / "a.nc", names=list(values), values=values)
    air = tw.atmosphere
    ours = tw.physics(tw.rk4, air.diffusion, air.boundary_layer, air.convection, air.decay, mass=(1.0, "kg"))
    parameters = {"boundary_layer": "blh", "cape": "cape", "half_life_days": 0.3, "vertical_diffusivity": 5}
    common = {"wind": list("uvw"), "step": 600, "runtime": 7200, "progress": False, "temperature": "t"}
    common |= {
        "releases": [
            {
                "name": "a",
                "region": [[model.LON[2], model.LON[-3]], sorted([model.LAT[2], model.LAT[-3]])],
                "height": [0, 3000],
                "mass": 7,
                "count": 100,
            }
        ]
    }
    expected = tw.trace("atmosphere", tmp_path / "a.nc", parameters=parameters, **common)
    for plain in (False, True):
        result = tw.trace(ours, tmp_path / "a.nc", parameters=parameters, plain=plain, **common)
        xr.testing.assert_equal(result[["lon", "lat", "z"]], expected[["lon", "lat", "z"]])
        np.testing.assert_allclose(result.mass, expected.mass, rtol=1e-14 * plain)
        assert result.mass.units == "kg"

    @ours.seed
    def _(p, field):
        p.z = field.z_at_height(p, 100.0 + p.id) if field.has_ground() else 0

    @ours.record
    def _(p, field):
        gas = p.z * field.pascals_per_unit() / field.air_density(p) / field.air_temperature(p)
        return {"height": field.height(p), "gas": gas, "depth": field.surface_pressure(p) - p.z}

    first = tw.trace(ours, tmp_path / "a.nc", **common).isel(obs=0)
    np.testing.assert_allclose(first.height, 100 + np.arange(100), rtol=1e-3)
    np.testing.assert_allclose(first.gas, 287, rtol=1e-3)
    assert (first.depth > 0).all()


def test_seed_record_parameters_and_steps_in_turn():
    @tw.physics(age=0)
    def grow(p, field, dt):
        p.age += 1

    @tw.physics(mass=1.0)
    def decay(p, field, dt, rate=0.5):
        p.mass *= rate

    @decay.seed
    def _(p, field):
        p.mass = 8.0 * (p.id + 1)
        p.time += 0.1 * p.id

    @decay.record
    def _(p, field):
        return {"mass": (np.float32(p.mass), "kg"), "u": field.u[p], "points": field.shape()[0]}

    runs = [traced([tw.rk4, grow, decay], count=2, parameters={"rate": 0.25}, plain=plain) for plain in (False, True)]
    assert_same_bits(*runs)
    last = runs[0].isel(obs=-1)
    assert (last.age.values.tolist(), last.mass.values.tolist()) == ([3, 2], [0.125, 1])
    assert (last.mass.dtype, last.mass.units, last.points[0]) == (np.float32, "kg", 65)


def test_plain_python_prints_and_raises_in_the_users_own_frame(capsys):
    @tw.physics()
    def talkative(p, field, dt):
        print("at", p.time)
        assert p.time < 0.15

    with pytest.raises(AssertionError) as raised:
        talkative.debug(GYRE, x=1, y=0.5, start=0, end=1, step=0.1)
    assert raised.traceback[-1].name == "talkative"
    assert capsys.readouterr().out == "at 0.0\nat 0.1\nat 0.2\n"


@pytest.mark.parametrize(
    ("body", "marked", "remedy"),
    [
        ("p.x = p.mas", "p.mas", "did you mean `mass`"),
        ("p.x += np.random.normal()", "np.random.normal()", "p.normal()"),
        ("p.x += random.random()", "random.random()", "p.uniform()"),
        ("p.x = np.linalg.norm((p.x, p.y))", "np.linalg.norm((p.x, p.y))", "outside the function"),
        ("print(p.x)", "print(p.x)", ".debug("),
        ("TABLE[0] = p.x", "TABLE[0] = p.x", "cannot be changed"),
        ("p.x = (TABLE * p.x)[0]", "TABLE * p.x", "one element at a time"),
        ("p.x = TABLE[p.y]", "TABLE[p.y]", "int(...)"),
        ("p.x = TABLE[3]", "TABLE[3]", "nothing at [3]"),
        ("p.id = 3", "p.id = 3", "keyword"),
        ("global TABLE", "global TABLE", "only its particle"),
        ("p.x = np.interp(p.x, TABLE[::-1], TABLE)", "np.interp(p.x, TABLE[::-1], TABLE)", "ascending"),
        ("p.x = np.float32(p.x) * 2", "np.float32(p.x) * 2", "only be recorded"),
        ("p.x = round(p.x, 2)", "round(p.x, 2)", "these arguments"),
        ("p.x = ~(p.x > 0)", "~(p.x > 0)", "write `not`"),
        ("p.x = field.wind(p.x)", "field.wind(p.x)", "x, y, z and time"),
        ("p.x = field.salt(p)", "field.salt(p)", "no `salt`"),
        ("p.x = mine(p, field, dt)", "mine(p, field, dt)", "recursion"),
        ("p.x = nowhere", "nowhere", "not defined"),
        ("a = []; a.append(p.x)", "a.append(p.x)", "items + [x]"),
        ("a = b = [1]; a += [2]", "a += [2]", "cannot be changed"),
        ("f = lambda: 1", "lambda: 1", "outside the function"),
        ("a = 1 if p.x > 0 else None; p.x = a", "a", "different types"),
        ("p.x = sum([k for k in (1, 2) if k > p.x])", "[k for k in (1, 2) if k > p.x]", "length"),
    ],
)
def test_a_refusal_has_the_file_the_line_carets_and_the_remedy(tmp_path, body, marked, remedy):
    with pytest.raises(tw.BadInput) as refusal:
        with_job = {"field": GYRE, "time": {"start": 0, "end": 1, "step": 1}, "particles": {"count": 1}}
        tw.reference(with_job | {"physics": with_body(tmp_path, body)})
    carets = " " * body.rindex(marked) + "^" * len(marked)
    assert f'File "{tmp_path}/mine.py", line 7\n    {body}\n    {carets}\n' in str(refusal.value)
    assert remedy in str(refusal.value)


@pytest.mark.parametrize(
    ("line", "said"),
    [
        ("assert p.x > 9, 'too far west'", "failed an assert: too far west"),
        ("raise ValueError('no')", "raised ValueError('no')"),
        ("while p.x < 9: p.mass += 1", "still in this loop"),
        ("p.mass = TABLE[p.id]", "index 7"),
        ("p.mass = 1 // (p.id - 7)", "by zero"),
        ("p.mass = 1 / (p.id - 7)", "by zero"),
        ("p.mass = math.log(p.x - 9)", "outside its domain"),
        ("for k in range(p.id - 7): last = k\n    p.mass = last", "`last` before it had a value"),
        ("p.mass = p.id ** 40", "more than 64 bits"),
        ("p.mass = p.id + (2**63 - 3)", "more than 64 bits"),
        ("p.mass = int(p.x / 0.0)", "cannot make an integer of inf"),
    ],
)
def test_a_failure_names_the_particle_and_the_line(tmp_path, cluster, line, said):
    physics = with_body(tmp_path, f"if p.id == 7 and p.time > 0.05:\n    {line}")
    for where in (None, cluster.file):
        with pytest.raises(tw.TidewrightError) as failure:
            traced(physics, cluster=where)
        assert all(
            part in str(failure.value)
            for part in ("particle 7, step 1", said, f'mine.py", line {8 + line.count(chr(10))}')
        ), failure.value


@pytest.mark.parametrize(
    "body",
    [
        "for a, b in zip([p.uniform() for _ in range(2)], [p.uniform() for _ in range(2)]):\n    p.mass += a - b",
        "for a, b in zip((p.uniform() for _ in range(3)), (p.normal() for _ in range(2))):\n    p.mass += a - b",
        "for n, a in zip(reversed([p.uniform(), 2]), [p.uniform(), p.normal()]):\n    p.mass += n * a",
        "for gain in (p.mass * k for k in (1, 2, 3)):\n    p.mass += gain",
        "for a in (p.uniform() for _ in range(5)):\n    if a < 0.4:\n        break\nelse:\n    p.mass = -1",
        "k = 5\nfor a in (k * j for k in (k, 2) for j in (k, p.x)):\n    k += a if a > 5 else 1\np.mass += k",
        "k = p.x\np.mass += sum([k * 2 for k in (k * j for j in (1, 2))])",
        "k = p.x\nfor a in (k + b for k, b in zip((5, 6), (k * j for j in (1, 2)))):\n    k += a\np.mass += k",
        "for n, a in enumerate(b + p.mass for b in (p.uniform() * k for k in TABLE)):\n    p.mass += n * a",
        "p.mass = np.floor(2**60 + p.id) % 7 + np.fmod(-(2**60) - p.id, 5) + np.fmod(p.id, -3) + 3 ** -(-35) % 10",
    ],
)
def test_expressions_are_worked_out_as_and_when_python_would(tmp_path, body):
    physics = with_body(tmp_path, body + "\np.mass += p.uniform()")
    assert_same_bits(traced(physics), traced(physics, plain=True))


@pytest.mark.parametrize(
    "number",
    [
        "3 ** -n % 10",
        "int(3 ** -n) % 10",
        "round(3 ** -n) % 10",
        "math.floor(3 ** -n) % 10",
        "divmod(-(3 ** -n), 10)[1]",
        "abs(3 ** -n) % 10",
        "3 ** -n - 3**35",
        "3 ** -n == 3**35 + 1",
        "(3 ** -(n + 15) * 3**15) % 10",
        "(3 ** -(n + 17)) ** 2 % 10",
        "(3 ** -(n + 35) + 2**60) % 10",
        "(2**60 + 1) * 3 ** -(n + 35) - 2**60",
        "(2**60 + 1 + p.id * 0) * 3 ** -(n + 35) > 2**60",
        "int(3 ** -n * 2 ** -(n + 35))",
    ],
)
def test_a_negated_power_that_is_an_integer_is_not_rounded_silently(tmp_path, number):
    with pytest.raises(tw.TidewrightError, match="(?s)needs every digit.*line 8"):
        traced(with_body(tmp_path, f"n = p.id * 0 - 35\np.mass = {number}"))


@pytest.mark.parametrize(
    "body",
    [
        "n = p.id % 7 - 3\np.mass = 2 ** -n * 3 + 4 ** -n % 3 - int(2 ** -n) + (2 ** -n > 1) + abs(-(2 ** -n)) // 2",
        "n = p.id % 3 - 70\np.mass = p.x * (5 * 2 ** -n + 1) if 2 ** -n > 5 else 0",
        "n = p.id % 3 - 70\np.mass = float(2 ** -n) % 7 + 2.0 ** -n % 7 + 2 ** -n % 7.0 + 2 ** -n / 3",
        "n = p.id % 5\nwhile True:\n    a = 2**60 * 2 ** -n\n    if n <= p.id % 3 + 1 and n > 0:\n        break\n"
        "    n = 1 if n < 1 else n - 1\np.mass = a % 7",
        "n = p.id % 3 + 1\np.mass = 2**60 * 2 ** -n % 7",
        "n = p.id * 0\np.mass = 2**60 * 3 ** -n < 2**60 + 1",
        "n = p.id % 3\np.mass = (10**18 * 2 ** -n >= 10**18) + min(10**17 * 2 ** -n, 10**18)",
        "n = p.id % 3\np.mass = 10**18 - 10**18 * 2 ** -n",
        "n = p.id % 3\np.mass = int(2 ** -n * (10**17 + p.id * 1024)) % 1000",
        "n = p.id % 3 - 1\np.mass = (3 * 10**17 + 1) * 2 ** -n > 2 * 10**17 + 1",
        "a = 2 ** -p.id\nfor n in range(-2, p.id):\n    if p.x > n:\n        a = a + 2 ** -n\n    p.mass += a % 3",
    ],
)
def test_a_negated_power_is_as_in_python(tmp_path, body):
    physics = with_body(tmp_path, body)
    assert_same_bits(traced(physics), traced(physics, plain=True))


def test_lambdas_on_one_line_are_told_apart(tmp_path):
    lambdas = "f = lambda x: x + 1; g = lambda x: x * 100; h = [lambda x: 7, (lambda a: lambda x: a - x)(2)]\n"
    step = "@tw.physics(a=0, b=0, c=0, d=0)\ndef mine(p, field, dt):\n    p.a, p.b, p.c, p.d = f(3), g(3), h[0](3), h[1](3)\n"
    result = traced(load(written(tmp_path, HEAD + lambdas + step)))
    assert [result[name][0, -1] for name in "abcd"] == [4, 300, 7, -1]


@pytest.mark.parametrize("name", "sin cos tan log log1p acos acosh atanh exp gamma lgamma fmod/2 pow/2 log/2".split())
def test_math_fails_the_job_just_where_it_raises(name):
    function, numbers = getattr(math, name.removesuffix("/2")), [-math.inf, -1.0, 0.0, 1.0, 1e308, math.inf, math.nan]

    @tw.physics(result=0.0)
    def call(p, field, dt, arguments=()):
        p.result = function(*[x + p.id for x in arguments])

    for arguments in itertools.product(numbers, repeat=2 if "/" in name else 1):
        try:
            expected = function(*arguments)
        except (ValueError, ArithmeticError):
            with pytest.raises(tw.TidewrightError, match="gave .*math"):
                traced(call, count=1, parameters={"arguments": arguments})
        else:
            result = traced(call, count=1, parameters={"arguments": arguments}).result[0, -1]
            np.testing.assert_allclose(result, expected, rtol=1e-13, err_msg=str(arguments))


def test_what_is_too_deep_or_has_its_own_indexing_is_refused_with_its_line(tmp_path):
    class Doubled(list):
        def __getitem__(self, index):
            return 2 * super().__getitem__(index)

    table = Doubled([1, 2])

    @tw.physics(mass=0)
    def look_up(p, field, dt):
        p.mass = table[p.id % 2]

    with pytest.raises(tw.BadInput, match="(?s)line .*__getitem__"):
        traced(look_up)
    chain = "if p.id == 0:\n    pass\n" + "".join(f"elif p.id == {n}:\n    p.mass = {n}\n" for n in range(1, 200))
    for body in (chain, "p.mass = " + " + ".join(["p.x"] * 600)):
        with pytest.raises(tw.BadInput, match="(?s)line .*too deeply"):
            traced(with_body(tmp_path, body))


def test_a_file_that_was_edited_since_is_not_taken_for_the_function(tmp_path):
    physics = with_body(tmp_path, "p.mass *= 2")
    with_body(tmp_path, "p.mass *= 30")
    with pytest.raises(tw.BadInput, match="has changed since"):
        traced(physics)


def test_a_job_file_takes_parameters_starting_values_and_its_neighbours(tmp_path):
    (tmp_path / "rates.py").write_text("def halved(x):\n    return x / 2\n")
    written(
        tmp_path,
        HEAD + "from rates import halved\nprint('loading')\n@tw.physics(mass=1.0, size=3)\n"
        "def mine(p, field, dt, times=1):\n    for _ in range(times):\n        p.mass = halved(p.mass)\n",
    )
    (tmp_path / "seeds.csv").write_text("name,mass,x,y\nfirst,8,1,0.5\nsecond,4,1,0.25\n")
    job = write_job(
        tmp_path,
        physics={"source": "mine.py", "parameters": {"times": 2}},
        particles={"file": "seeds.csv", "count": None, "region": None},
        time={"end": 0.01, "record_every": None},
    )
    assert Reference(job).csv.splitlines()[::2] == [
        "trajectory,time,x,y,z,mass,size",
        "0,0.01,1,0.5,0,2,3",
        "1,0.01,1,0.25,0,1,3",
    ]


@pytest.mark.parametrize(
    ("text", "said"),
    [
        ("def f(:\n", "SyntaxError"),
        ("import tidewright as tw\nx = 1 / 0\n", 'mine.py", line 2'),
        ("x = 1\n", "has no physics"),
        ("import tidewright as tw\na, b = tw.physics(tw.rk4), tw.physics(tw.euler)\n", "several physics"),
        ("import tidewright as tw\n@tw.physics()\ndef f(p, dt):\n    pass\n", "too many positional arguments"),
    ],
)
def test_a_mistake_in_the_file_exits_2(tmp_path, text, said):
    written(tmp_path, text)
    assert said in tidewright("reference", write_job(tmp_path, physics={"source": "mine.py"}), expect=2).stderr


def test_a_wrapper_of_a_built_in_step_is_compiled_like_any_function():
    @functools.wraps(tw.rk4)
    def unless_marked(p, field, dt):
        if not p.marked:
            tw.rk4(p, field, dt)

    physics = tw.physics(unless_marked, marked=False)
    assert_same_bits(traced(physics), traced(physics, plain=True))


@pytest.mark.parametrize("plain", [False, True])
def test_a_whole_starting_value_is_never_rounded(plain):
    @tw.physics(tag=0, digit=0)
    def last_digit(p, field, dt):
        p.digit = p.tag % 10

    assert traced(last_digit, count=None, x=1, y=0.5, tag=2**53, plain=plain).digit[0, -1] == 2
    for tag in (-(2**53) - 3, 2**60 + 1):
        with pytest.raises(tw.TidewrightError, match="tag"):
            traced(last_digit, count=None, x=1, y=0.5, tag=tag, plain=plain)


def test_a_field_of_a_named_tuple_is_not_taken_for_a_method_of_tuples():
    Species = collections.namedtuple("Species", "count size")
    salt, dust = Species(0, 1.0), Species(3, 2.0)

    @tw.physics(mass=0.0)
    def mixed(p, field, dt):
        species = salt if p.id % 2 else dust
        p.mass = 1 if species.count == 0 else 2

    with pytest.raises(tw.BadInput, match="(?s)line .*by its place"):
        traced(mixed)


def test_a_container_that_has_its_own_test_for_members_is_refused():
    class Interval(tuple):
        def __contains__(self, x):
            return self[0] <= x <= self[1]

    band = Interval((0.2, 1.2))

    @tw.physics(inside=False)
    def look(p, field, dt):
        p.inside = p.x in band

    with pytest.raises(tw.BadInput, match="(?s)line .*__contains__"):
        traced(look)

    @tw.physics(inside=False)
    def look_once(p, field, dt):
        p.inside = 0.5 in band and 2 not in band

    assert traced(look_once).inside[0, -1] == 1


class Band(tuple):
    def __contains__(self, x):
        return self[0] <= x <= self[1]

    def __add__(self, other):
        return Band((self[0] + other[0], self[1] + other[1]))

    def __bool__(self):
        return self[0] > 0


BANDS = [Band((0.0, 0.25)), Band((0.25, 2.0))]


def band_by_branch(p):
    return BANDS[1] if p.x > 0 else BANDS[0]


def band_by_index(p):
    return BANDS[int(p.x > 0)]


def band_by_loop(p):
    band = (p.x, p.y)
    for _ in range(p.id + 1):
        band = BANDS[1]
    return band


@pytest.mark.parametrize("choose", [band_by_branch, band_by_index, band_by_loop])
def test_a_container_that_is_chosen_per_particle_does_not_lose_its_own_methods_in_silence(choose):
    def member(p, field, dt):
        p.seen = p.x in choose(p)

    def added(p, field, dt):
        p.seen = (choose(p) + BANDS[1])[0]

    def truth(p, field, dt):
        p.seen = 1.0 if choose(p) else 0.0

    def element(p, field, dt):
        low, high = choose(p)
        p.seen = low + high + choose(p)[1]

    for step in (member, added, truth):
        with pytest.raises(tw.BadInput, match="(?s)line .*own.* cannot be compiled"):
            traced(tw.physics(step, seen=0.0))
    assert traced(tw.physics(element, seen=0.0)).seen[0, -1] == 4.25


@pytest.mark.filterwarnings("ignore::PendingDeprecationWarning")
def test_a_row_of_a_matrix_is_not_taken_for_a_row_of_an_array():
    table = np.matrix([[1.0, 2, 3], [4, 5, 6]])

    def row(p, field, dt):
        p.seen = len(table[p.id % 2])

    def element(p, field, dt):
        p.seen = table[p.id % 2, 1]

    with pytest.raises(tw.BadInput, match="np.matrix"):
        traced(tw.physics(row, seen=0.0))
    assert traced(tw.physics(element, seen=0.0)).seen[1, -1] == 5


def test_a_variable_named_height_is_not_passed_over_for_the_method():
    @tw.physics(seen=0.0)
    def look(p, field, dt):
        p.seen = field.height(p)

    field = globe(height=(7.0, "m"), sp=(1e5, "Pa"))
    field["sp"] = field.sp.isel(level=0, drop=True)
    with contextlib.suppress(tw.BadInput):
        assert tw.trace(look, field, lon=0, lat=0, z=500, runtime="1h", step="1h", surface_pressure="sp", **QUIET).seen[0, -1] == 7


@pytest.mark.parametrize("way", ["dataset", "file", "listed", "debug"])
def test_a_physics_says_which_height_it_means(tmp_path, way):
    def seen(body, field):
        if way == "file":
            field.to_netcdf(field := tmp_path / "field.nc")
        more = {"plain": way == "debug", "scalars": ["height"] if way == "listed" else None, "surface_pressure": "sp"}
        return tw.trace(with_body(tmp_path, body), field, lon=0, lat=0, z=500, runtime="1h", step="1h", **more, **QUIET).mass[0, -1]

    field = globe(height=(7.0, "m"), sp=(1e5, "Pa"))
    field["sp"] = field.sp.isel(level=0, drop=True)
    with pytest.raises(tw.BadInput, match="does not read.*field.scalar.*builtin=True"):
        seen("p.mass = field.height(p)", field)
    assert seen("p.mass = field.scalar('height', p)", field) == 7
    assert seen("p.mass = field.height(p, builtin=True)", field) > 5000
    if way != "listed":  # CMIP notes the height of a wind in this way
        assert seen("p.mass = field.height(p)", field.drop_vars("height").assign(height=10.0)) > 5000


@pytest.mark.parametrize("name", ["air_density", "air_temperature", "surface_pressure"])
def test_a_variable_is_not_passed_over_for_a_method_that_has_another_source(tmp_path, name):
    def seen(body):
        sources = {"temperature": "t", "surface_pressure": "sp"}
        return tw.trace(with_body(tmp_path, body), field, lon=0, lat=0, z=500, runtime="1h", step="1h", **sources, **QUIET).mass[0, -1]

    field = globe(t=(250.0, "K"), sp=(1e5, "Pa"), **{name: (7.0, "1")})
    field["sp"] = field.sp.isel(level=0, drop=True)
    with pytest.raises(tw.BadInput, match=rf"does not read.*or field\.{name}\(p, builtin=True\)"):
        seen(f"p.mass = field.{name}(p)")
    assert seen(f"p.mass = field.{name}(p, builtin=True)") != 7


def test_debug_misses_a_variable_only_when_it_is_read(tmp_path):
    body = "p.mass = 2\nif p.x > {}:\n    p.mass = field.salt(p) + field.at('salt', 0, 0, 0, 0)"
    assert (traced(with_body(tmp_path, body.format(99)), plain=True).mass[:, -1] == 2).all()
    with pytest.raises(tw.TidewrightError, match="salt"):
        traced(with_body(tmp_path, body.format(-99)), plain=True)


class Bearing(float):
    def __add__(self, other):
        return (float(self) + other) % 360


NORTH, SOUTH, MARKS = Bearing(360), Bearing(180), (math.nan, -99.0)


def turned(p, field, dt):
    p.seen = NORTH + p.x


def marked(p, field, dt):
    p.seen = MARKS[p.id % 2] in MARKS


def chosen(p, field, dt):
    p.seen = (NORTH, SOUTH)[p.id % 2] + p.x


@pytest.mark.parametrize("step", [turned, chosen])
def test_a_number_keeps_its_class(step):
    physics = tw.physics(step, seen=0.0)
    with contextlib.suppress(tw.BadInput):
        assert_same_bits(traced(physics), traced(physics, plain=True))


CLASSED = """
import enum
class Odd(BASE):
    def METHOD(self, *_):
        return RESULT
A, B, FLAG = Odd(3), Odd(5), enum.IntFlag("Flag", "A B")
def pick(n):
    if n % 2:
        return A
    return 2
@tw.physics(seen=0.0, kept=1)
def mine(p, field, dt):
    n = p.id + 1
"""
CHOICES = {
    "constant": "x = A",
    "table": "x = (A, B)[n % 2]",
    "row": "x, n = [(A, 1), (B, 2)][n % 2]\nn = n + 1",
    "mixed": "x = (A, n)[n % 2]",
    "branch": "x = B if n % 2 else A",
    "returned": "x = pick(n)",
    "or": "x = n % 2 or A",
    "max": "x = max(A, n)",
    "loop": "x = y = 1\nfor _ in range(n):\n    x, y = y, A",
    "keyword": "x, p.kept = p.kept, A",
}
USES = {
    "__add__": "p.seen = x + n",
    "__radd__": "p.seen = sum([n, x])",
    "__iadd__": "x += n\np.seen = x",
    "__pow__": "p.seen = x ** -n",
    "__neg__": "p.seen = -x",
    "__abs__": "p.seen = abs(x)",
    "__ge__": "p.seen = n <= x",
    "__bool__": "p.seen = 1 if x else 2",
    "__float__": "p.seen = float(x) + x * dt",
    "__int__": "p.seen = int(x)",
    "__round__": "p.seen = round(x)",
    "__floor__": "p.seen = math.floor(x)",
    "__divmod__": "p.seen = divmod(x, n)[1]",
}


def classed(tmp_path, base, method, body):
    result = {"__bool__": "False", "__ge__": "True", "__eq__": "True", "__float__": "7.0", "__divmod__": "7, 7"}.get(method, "7")
    head = CLASSED.replace("BASE", base).replace("METHOD", method).replace("RESULT", result)
    return load(written(tmp_path, HEAD + head + textwrap.indent(body, "    ") + "\n"))


@pytest.mark.parametrize("choice", [each for each in CHOICES if each not in ("constant", "keyword")])
@pytest.mark.parametrize("base", ["float", "int", "np.float64"])
def test_a_number_that_is_chosen_per_particle_loses_no_method(tmp_path, base, choice):
    for method, use in USES.items():
        with pytest.raises(tw.BadInput, match=f"its own {method}"):
            traced(classed(tmp_path, base, method, f"{CHOICES[choice]}\n{use}"))


@pytest.mark.parametrize("base", ["float", "int", "np.float64"])
def test_a_keyword_keeps_no_method_until_the_next_step(tmp_path, base):
    for method, use in USES.items():
        physics = classed(tmp_path, base, method, f"{CHOICES['keyword']}\n{use}")
        try:
            assert_same_bits(traced(physics), traced(physics, plain=True))
        except tw.BadInput as error:  # it is how the number would be stored
            assert f"its own {method}" in str(error) and method in ("__float__", "__int__")


@pytest.mark.parametrize("method", USES)
@pytest.mark.parametrize("base", ["float", "np.float64"])
def test_a_constant_loses_no_method(tmp_path, base, method):
    physics = classed(tmp_path, base, method, f"x = A\n{USES[method]}")
    with contextlib.suppress(tw.BadInput):
        assert_same_bits(traced(physics), traced(physics, plain=True))


@pytest.mark.parametrize("choice", CHOICES)
@pytest.mark.parametrize(("base", "method"), [("float", "__add__"), ("float", "__mul__"), ("int", "__eq__"), ("int", "__ne__"), ("int", "__rsub__")])
def test_a_method_that_python_would_not_call_is_no_obstacle(tmp_path, base, method, choice):
    use = "p.seen = float(x) * dt + x / n + math.radians(x) + np.square(x) + abs(x) + -x + +x + math.isnan(x) + (not x)"
    physics = classed(tmp_path, base, method, f"{CHOICES[choice]}\n{use}")
    assert_same_bits(traced(physics), traced(physics, plain=True))


@pytest.mark.parametrize("flag", ["FLAG.A", "(FLAG.A, FLAG.B)[n % 2]", "(FLAG.A & n)"])
def test_a_flag_is_not_inverted_as_an_integer(tmp_path, flag):
    physics = classed(tmp_path, "int", "other", f"p.seen = ~{flag}")
    with contextlib.suppress(tw.BadInput):
        assert_same_bits(traced(physics), traced(physics, plain=True))


def test_nan_is_not_looked_for_in_vain():
    with pytest.raises(tw.TidewrightError, match="looked for NaN"):
        traced(tw.physics(marked, seen=0.0))


def test_numbers_of_other_classes_serve_where_their_own_operators_are_not_needed():
    flags, array = enum.IntFlag("Flags", "A B"), np.array(MARKS)

    @tw.physics(seen=0.0)
    def step(p, field, dt):
        p.seen = NORTH * p.x + (NORTH + 1) + float(NORTH) + (flags.B & p.id) + (p.x < NORTH)
        p.seen += (math.nan in MARKS) + 2 * (p.x in MARKS) + 4 * (MARKS[p.id % 2] in array) + 8 * (p.x in (p.y, p.x))

    assert_same_bits(traced(step), traced(step, plain=True))


def with_durations(tmp_path, body):
    head = HEAD + "LIFE, SECOND = np.timedelta64(2 * 10**9, 'ns'), np.timedelta64(1, 's')\n"
    return load(written(tmp_path, head + AGEING.format(body)))


@pytest.mark.parametrize(
    "value", ["np.exp(-dt / LIFE)", "p.age >= LIFE", "LIFE", "np.floor(LIFE)", "(LIFE if p.x > 1 else 2 * LIFE) / 1e9"]
)
def test_a_duration_is_not_taken_for_a_count_of_its_units(tmp_path, value):
    with pytest.raises(tw.BadInput, match="not a duration"):
        traced(with_durations(tmp_path, f"p.age = {value}"))


def test_a_ratio_of_durations_is_a_number(tmp_path):
    physics = with_durations(tmp_path, "p.age = -LIFE * 3 / SECOND + float(LIFE) / 1e9")
    assert (traced(physics).age[:, -1] == -4).all()


@pytest.mark.parametrize("value", [np.timedelta64(5, "ns"), np.datetime64(5, "ns"), xr.DataArray(np.timedelta64(5, "ns"))])
def test_a_keyword_does_not_start_at_a_count_of_nanoseconds(value):
    with pytest.raises(tw.BadInput, match="not a duration"):
        tw.physics(tw.rk4, life=value)


@pytest.mark.parametrize("value", [np.timedelta64(5, "ns"), np.datetime64(5, "ns"), np.array(np.timedelta64(5, "ns"))])
def test_a_seed_does_not_start_at_a_count_of_nanoseconds(value):
    life = np.array([1.0, None])
    life[1] = value
    with pytest.raises(tw.BadInput, match="`life` must hold plain numbers"):
        traced(tw.physics(tw.rk4, life=0.0), count=None, x=[1.0, 1.5], y=0.5, life=life)


def with_a_seed():
    @tw.physics()
    def placed(p, field, dt, speed=0.0):
        p.x += speed * dt

    @placed.seed
    def place(p, field):
        p.y = 0.25

    return placed, place


@pytest.mark.parametrize("plain", [False, True])
def test_a_physics_in_a_partial_keeps_its_seed(plain):
    placed, _ = with_a_seed()
    assert (traced(functools.partial(placed), plain=plain).y == 0.25).all()
    with pytest.raises(tw.BadInput, match="partial.*parameters"):
        traced([tw.rk4, functools.partial(placed, speed=1.0)], plain=plain)


def test_a_physics_that_a_step_calls_does_not_lose_its_seed():
    placed, place = with_a_seed()
    faster = functools.partial(placed, speed=1.0)

    @tw.physics()
    def outer(p, field, dt):
        faster(p, field, dt)

    with pytest.raises(tw.BadInput, match="not its seed"):
        traced(outer)
    outer.seed(place)
    assert (traced(outer).y == 0.25).all()
