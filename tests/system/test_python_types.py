"""Physics in Python: numbers keep their types, and calls are bound, as in Python itself."""

import functools
import inspect
import math
import os
import textwrap

import numpy as np
import pytest
import python_programs
import tidewright as tw
from harness import write_job
from test_python_language import assert_same_bits, traced, written
from tidewright.language.loading import load

PROGRAMS = int(os.environ.get("PYTHON_PROGRAMS", 30))
HEAD = python_programs.PRELUDE + python_programs.MIXED_PRELUDE + "@tw.physics(a=0.0, kept=0)\ndef mine(p, field, dt):\n"
LARGE = "(p.id * 10_000_000_000_000_061 + 1)"


def with_body(tmp_path, body):
    return load(written(tmp_path, HEAD + textwrap.indent(body, "    ") + "\n"))


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("seed", range(PROGRAMS))
def test_a_generated_program_of_mixed_types_does_what_python_does(tmp_path, seed):
    risk = {0: "digits", 1: "complex"}.get(seed % 5)
    physics = load(written(tmp_path, python_programs.mixed_program(seed, risk)))
    run = functools.partial(traced, physics, record_every=0.1, parameters={"gain": 5.0})
    try:
        ours = run()
    except tw.TidewrightError as failure:
        assert risk and {"digits": "needs every digit", "complex": "is complex"}[risk] in str(failure)
        assert 'mine.py", line' in str(failure)
    else:
        assert_same_bits(ours, run(plain=True))


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize(
    ("body", "expected"),
    [
        ("p.a = LAND[p.id % 3] + ICE[p.id % 3]", 1),
        ("p.a = LAND[0] + ICE[0]", 1),
        ("p.a = np.isfinite(p.x) + (p.x > -1)", 1),
        ("p.a = (np.sqrt(p.x) > -1) * True + True", 1),
        ("p.a = (REALS[0] * p.x > -1) + True", 1),
        ("p.a = math.isfinite(p.x) + bool(LAND[p.id % 3]) + sum(LAND)", 4),
        ("x = LAND[0] if p.id else 0.5\np.a = x + x", 1),
        ("p.a = p.kept + p.kept\np.kept = np.isfinite(p.x)", 2),
        ("p.a = ~(LAND[0] if p.id else 5)", 0),
        ("p.a = math.atan2(-max(0, p.x - 9), -1.0)", math.pi),
        ("p.a = math.atan2(-max(0.0, p.x - 9), -1.0)", -math.pi),
        ("p.a = math.atan2(-np.maximum(0, p.x - 9), -1.0)", -math.pi),
        ("p.a = math.copysign(1, [0.5, 0][p.id % 2] * -3)", 1),
        ("p.a = math.atan2(-p.kept, -1.0)\np.kept = 0 if p.id else 0.5", math.pi),
        ("p.a = math.copysign(1, np.clip(-0.0 * p.x, 0.0, 1.0))", -1),
        ("key = p.id * 2**55 if p.id else 0.5\np.a = (3 * key - key) % 1000", 6 * 2**55 % 1000),
        (f"key = {LARGE} if p.id else 0.5\np.a = float(key) % 1000 + (key > 1e16)", 185),
        (f"p.a = {LARGE} + 1 > float({LARGE})", 1),
        ("p.a = (2**53 + p.id - 2) / 3", (2**53 + 1) / 3),
        ("root = (p.x - 9) ** 0.5 * 2\np.a = root if p.x > 9 else 7", 7),
        ("p.a = np.isnan((np.sqrt(p.x) - 9) ** 0.5)", 1),
        ("p.kept = np.sqrt(p.x) - 9\np.a = np.isnan(p.kept ** 0.5)", 1),
        ("p.a = (-2.0) ** float(p.id)", -8),
        ("p.a = documented(p.id)", -6),
        ("p.a = scaled(p.id)", -9),
    ],
)
def test_a_number_is_of_the_type_that_python_gives_it(tmp_path, body, expected):
    physics = with_body(tmp_path, body)
    assert_same_bits(ours := traced(physics, count=4), traced(physics, count=4, plain=True))
    assert ours.a[3, -1] == expected


@pytest.mark.parametrize(
    ("body", "said"),
    [
        (f"key = 0.0\nif p.id:\n    key = {LARGE}\np.a = key % 1000", "every digit"),
        (f"key = 0.0\nfor _ in range(p.id):\n    key = {LARGE}\np.a = key % 1000", "every digit"),
        (f"p.a = max(0.5, {LARGE}) % 1000", "every digit"),
        ("p.a = [0.5, 2**60 + 1][p.id % 2] % 1000", "every digit"),
        ("p.a = [0.5, 2**53 + 1][p.id % 2] - 2**52", "every digit"),
        ("p.kept, root = np.sqrt(p.x) - 9, p.kept ** 0.5\np.a = abs(root)", "complex"),
        ("p.a = abs((p.x - 9) ** 0.5)", "complex"),
        ("root = 1.0\nif p.id:\n    root = -pow(p.x - 9, p.y) + 1\np.a = abs(root)", "complex"),
        ("p.a = LAND[p.id % 3] - ICE[p.id % 3]", "numpy refuses"),
        ("p.a = shown(1, by=2, **{'by': 3})", "given twice"),
    ],
)
def test_what_cannot_be_held_fails_with_its_line(tmp_path, body, said):
    with pytest.raises(tw.TidewrightError, match=said) as failure:
        traced(with_body(tmp_path, body), count=4)
    assert f'mine.py", line {len((HEAD + body).splitlines())}\n' in str(failure.value)


def test_a_physics_whose_keywords_change_type_goes_on(tmp_path):
    physics = with_body(tmp_path, "p.a += math.copysign(1, -p.kept)\np.kept = 0 if p.id % 2 else 0.5")
    earlier = traced(physics, count=2, end=0.75, step=0.25)
    later = traced(physics, count=None, start=0.75, end=1.5, step=0.25, continue_from=earlier)
    assert later.a[:, -1].values.tolist() == [-4, 6]


def takes_it(p, field, dt, scale=1.0):
    p.a = scale


def gathers(p, *unused, scale=1.0):
    p.b = scale


def ignores_it(p, field, dt):
    pass


@functools.wraps(gathers)
def hands_it_on(*given, **named):
    gathers(*given, **named)


@functools.wraps(ignores_it)
def adds_it(p, field, dt, scale=1.0):
    p.b = scale


def hides_it(p, field, dt, scale=1.0):
    p.b = scale


hides_it.__signature__ = inspect.signature(ignores_it)


class Steps:
    def method(*given, scale=1.0):
        given[1].b = scale

    @staticmethod
    def __call__(p, *unused, scale=1.0):
        p.b = scale


@pytest.mark.parametrize("plain", [False, True])
@pytest.mark.parametrize(
    "step", [gathers, hands_it_on, adds_it, hides_it, Steps().method, Steps(), functools.partial(gathers, scale=2.0)]
)
def test_a_parameter_reaches_every_step_that_names_it(step, plain):
    result = traced(tw.physics(takes_it, step, a=0.0, b=0.0), count=1, parameters={"scale": 5.0}, plain=plain)
    assert (result.a[0, -1], result.b[0, -1]) == (5, 5)


def test_a_conditions_keyword_may_be_complex_until_it_ends(cluster, tmp_path):
    def rooted(replaced):
        @tw.condition(root=0.0)
        def condition(p):
            p.root = (p.x - 9) ** 0.5
            if replaced:
                p.root = p.id
            return p.id == 1

        return condition

    job = tw.Cluster(cluster.file).submit(write_job(tmp_path, physics={"name": "rk4"}, particles={"count": 3}))
    assert job.wait(progress=False).scan(rooted(replaced=True)).trajectory.values.tolist() == [1]
    with pytest.raises(tw.TidewrightError, match=r"complex[\s\S]*p\.root = \(p\.x - 9\)"):
        job.scan(rooted(replaced=False))


def test_a_keyword_may_be_complex_until_its_step_ends(tmp_path):
    root = "p.a = (p.x - 9) ** 0.5"
    assert traced(with_body(tmp_path, root + "\nif p.x < 9:\n    p.a = 7.0"), count=1).a[0, -1] == 7
    with pytest.raises(tw.TidewrightError, match=r"complex[\s\S]*p\.a = \(p\.x - 9\)"):
        traced(with_body(tmp_path, root + "\nif p.x > 9:\n    p.a = 7.0"), count=1)


def test_a_condition_may_have_several_long_histories(cluster, tmp_path):
    def goes_east(p):
        return p.x > max(p.history("x", 900)) and all([max(p.history(name, 900)) > -9 for name in ("y", "z")])

    job = tw.Cluster(cluster.file).submit(write_job(tmp_path, physics={"name": "rk4"}, particles={"count": 20}))
    x = job.wait(progress=False).dataset().x.values
    assert job.scan(goes_east).trajectory.values.tolist() == np.flatnonzero(x.max(axis=1) > x[:, 0]).tolist()
