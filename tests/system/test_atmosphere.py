"""The built-in physics, against closed forms and the well-mixed condition, forward and backward."""

import model_levels as model
import numpy as np
import pytest
from harness import Reference, tidewright
from model_levels import VALUES, records, write_job

BACKWARD = {"start": "2020-01-01T06:00:00Z", "end": "2020-01-01T00:00:00Z"}
OFF = {"horizontal_diffusivity": 0, "vertical_diffusivity": 0}
RUN_S, GROUND = 21600, 90e3
both_ways = pytest.mark.parametrize("time", [{}, BACKWARD], ids=["forward", "backward"])


@pytest.fixture
def calm(tmp_path):
    flat = 0 * VALUES["ps"]
    values = {name: 0 * VALUES[name] for name in "uvw"} | {"ps": flat + GROUND, "blh": flat + 1500}
    values["cape"] = flat + np.where(model.LON < 10, 1000, 0).astype("f4")
    model.write_cf(tmp_path / "a.nc", names=[*values, "t"], values=values)
    return tmp_path


def ends(folder, time, parameters, count=20_000, **release):
    job = write_job(
        folder,
        field={"temperature": "t", "top_and_bottom": "reflect"},
        time=time,
        particles={"file": None},
        release=[{"name": "air", "count": count} | release],
        physics={"name": "atmosphere", "parameters": OFF | parameters},
    )
    paths = records(job, "--fast").groupby("trajectory")
    return paths.first(), paths.last()


def assert_even(pressures, top, bottom, bins=8):
    counts = np.histogram(pressures, bins, (top, bottom))[0]
    assert counts.sum() == len(pressures)
    assert np.abs(counts - counts.mean()).max() < 4 * np.sqrt(counts.mean())


@both_ways
def test_diffusion_spreads_as_the_root_of_time(calm, time):
    parameters = {"horizontal_diffusivity": 5000, "vertical_diffusivity": 0.5}
    _, last = ends(calm, time, parameters, place=[10, 47], height=5000)
    metres = np.radians(model.RADIUS)
    assert (last.lat * metres).var() == pytest.approx(2 * 5000 * RUN_S, rel=0.04)
    assert (last.lon * metres * np.cos(np.radians(47))).var() == pytest.approx(2 * 5000 * RUN_S, rel=0.04)
    assert last.height.var() == pytest.approx(2 * 0.5 * RUN_S, rel=0.04)


@both_ways
def test_diffusion_keeps_air_well_mixed(calm, time):
    top = model.AP[0]
    column = {"region": [[10, 10], [47, 47], [top, GROUND]], "uniform": "air mass"}
    first, last = ends(calm, time | {"step": "2min"}, {"vertical_diffusivity": 300}, **column)
    assert (last.height - first.height).std() > 2500
    assert_even(last.z, top, GROUND)


@both_ways
def test_the_boundary_layer_mixes_at_its_rate(calm, time):
    first, last = ends(calm, time, {"boundary_layer": "blh", "mixing_time_s": 10_000}, place=[10, 47], height=20)
    mixed = last[last.z != first.z]
    assert 1 - len(mixed) / len(last) == pytest.approx(np.exp(-RUN_S / 10_000), abs=0.01)
    assert 1499 < mixed.height.max() <= 1500
    assert_even(mixed.z, mixed.z.min(), GROUND)
    first, last = ends(calm, time, {"boundary_layer_height": 900}, 100, place=[10, 47], height=901)
    assert (first.z == last.z).all()


@both_ways
def test_convection_mixes_only_where_there_is_energy(calm, time):
    parameters = {"cape": "cape", "cloud_top_height": 8000, "convection_time_s": 20_000}
    first, last = ends(calm, time, parameters, 40_000, region=[[0, 20], [47, 47]], height=500)
    lifted, stormy = last.z != first.z, first.lon < 9.8
    assert not lifted[~stormy].any()
    assert lifted[stormy].mean() == pytest.approx(1 - np.exp(-RUN_S / 20_000), abs=0.015)
    assert 7990 < last.height.max() <= 8000
    assert_even(last.z[lifted], last.z.min(), GROUND)


@both_ways
def test_decay(calm, time):
    _, last = ends(calm, time, {"half_life_days": 0.125}, 4, place=[10, 47], height=0, mass=16.0)
    assert last.mass.values == pytest.approx(1, rel=1e-12)


def test_a_users_file_can_do_the_same(cluster, tmp_path):
    model.write_cf(tmp_path / "a.nc", names=[*VALUES, "cape"], values={"cape": VALUES["ps"] - 80e3})
    (tmp_path / "mine.cpp").write_text("#include <tidewright/atmosphere.hpp>\nTIDEWRIGHT_PHYSICS(tidewright::Atmosphere)\n")
    parameters = {"boundary_layer_height": 1200, "cape": "cape", "half_life_days": 0.3, "vertical_diffusivity": 5}
    common = {"particles": {"file": None, "count": 500, "height": [0, 3000]}, "field": {"scalars": ["cape"]}}
    built_in = write_job(tmp_path, physics={"name": "atmosphere", "parameters": parameters}, **common)
    digest = cluster.status(cluster.trace(built_in))["digest"]
    assert digest == Reference(write_job(tmp_path, physics={"source": "mine.cpp", "parameters": parameters}, **common)).digest


@pytest.mark.parametrize(
    ("parameters", "word"),
    [({"half_life": 3}, "half_life_days"), ({"vertical_diffusivity": -1}, "negative"), ({"boundary_layer": "t"}, "metres")],
)
def test_mistakes(calm, parameters, word):
    job = write_job(calm, physics={"name": "atmosphere", "parameters": parameters})
    assert word in tidewright("reference", job, expect=2).stderr
