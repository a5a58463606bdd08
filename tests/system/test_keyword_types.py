"""Between steps a Python keyword has its declared type, so two legs equal one run."""

import numpy as np
import pytest
import tidewright as tw
from harness import write_job
from test_python_language import assert_same_bits, traced, written
from test_python_types import HEAD, LARGE
from tidewright.language.loading import load

# Each stores a number whose type could show in a later step.
STORES = [
    "max(0, p.x - 9)",
    "min(1, 0.0 * abs(p.x))",
    "0 if p.id % 2 else 0.5",
    "-0.0 if p.time < 0.6 else -p.kept",
    "np.isfinite(p.x) if p.time < 0.1 else p.kept",
    "p.kept + (p.time < 0.3)",
    "np.sqrt(p.x) * 1e20",
    "np.where(p.id, 0.5, -0.0)",
    "np.where(p.id, True, False)",
]
USES = "p.a += math.atan2(-p.kept, -1.0) + math.atan(1.0 / -(p.kept * 1.0 or 4)) + (p.kept + p.kept) % 7\n"


def physics_of(tmp_path, default, body):
    head = HEAD.replace("kept=0", f"kept={default}")
    return load(written(tmp_path, head + "".join(f"    {line}\n" for line in body.splitlines())))


@pytest.mark.parametrize("store", STORES)
@pytest.mark.parametrize("default", ["0", "0.0", "False"])
def test_two_legs_equal_one_run(tmp_path, default, store):
    physics = physics_of(tmp_path, default, f"{USES}p.kept = {store}")
    run = {"step": 0.25, "record_every": 0.25}
    whole = traced(physics, count=2, end=1.0, **run)
    assert_same_bits(whole, traced(physics, count=2, end=1.0, plain=True, **run))
    earlier = traced(physics, count=2, end=0.5, **run)
    # Plain Python cannot tell a large float from an integer that its record has rounded, and says so.
    for plain in [False] + [True] * ("1e20" not in store or default == "0.0"):
        later = traced(physics, count=None, start=0.5, end=1.0, continue_from=earlier, plain=plain, **run)
        for name in "a", "kept":
            assert later[name].values.tobytes() == whole[name].values[:, 2:].tobytes()


@pytest.mark.parametrize("plain", [False, True])
@pytest.mark.parametrize(
    ("default", "store", "use", "expected"),
    [
        ("0.0", "max(0, p.x - 9)", "math.copysign(1, -p.kept)", -1),
        ("0", "0.0 * p.x", "math.copysign(1, -p.kept)", 1),
        ("0", "-0.0 * p.x", "math.copysign(1, p.kept)", 1),
        ("0", "np.isfinite(p.x)", "p.kept + p.kept", 2),
        ("False", "p.kept + 1", "[5, 6, 7, 8][p.kept]", 8),
        ("0", "6e23 + p.x", "(p.kept - p.kept) / 2 + (p.kept > 1)", 1),
        ("0", f"{LARGE} + 2", "p.kept % 1000", 64),
    ],
)
def test_a_keyword_comes_back_with_its_declared_type(tmp_path, default, store, use, expected, plain):
    physics = physics_of(tmp_path, default, f"p.a = {use}\np.kept = {store}")
    assert traced(physics, count=2, end=1.0, step=0.25, plain=plain).a[1, -1] == expected


def test_a_large_integer_is_never_rounded_in_silence(tmp_path):
    with pytest.raises(tw.TidewrightError, match="cannot keep every digit"):
        traced(physics_of(tmp_path, "0", f"p.kept = {LARGE} if p.id else 0.5"), count=2)
    physics = physics_of(tmp_path, "0", f"p.a = p.kept % 1000\np.kept = {LARGE}")
    earlier = traced(physics, count=2, end=0.5, step=0.25)
    for plain in False, True:
        with pytest.raises(tw.TidewrightError, match="kept"):
            traced(physics, count=None, start=0.5, end=1.0, step=0.25, continue_from=earlier, plain=plain)


@pytest.mark.parametrize("plain", [False, True])
def test_a_particle_that_took_no_step_goes_on_as_declared(tmp_path, plain):
    physics = physics_of(tmp_path, "0.0", "p.a = math.copysign(1, -p.kept)\np.kept = max(0, p.x - 9)")
    gyre = {"source": "double-gyre", "cells": [16, 8], "interval": 0.25}
    run = {"step": 0.25, "record_every": 0.25, "progress": False, "threads": 1, "plain": plain}
    earlier = tw.trace(physics, gyre, {"x": [0.3], "y": [0.5], "time": [0.5]}, start=0, end=0.5, **run)
    assert tw.trace(physics, gyre, start=0.5, end=0.75, continue_from=earlier, **run).a[0, -1] == -1


def test_a_conditions_keyword_has_its_declared_type_too(tmp_path, cluster):
    @tw.condition(was=0)
    def adds_as_an_int(p):
        twice, p.was = p.was + p.was, np.isfinite(p.x)
        return twice == 2

    job = tw.Cluster(cluster.file).submit(write_job(tmp_path, physics={"name": "rk4"}, particles={"count": 5}))
    assert job.wait(progress=False).scan(adds_as_an_int).trajectory.size == 5
