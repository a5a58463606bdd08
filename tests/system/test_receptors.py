"""Footprints of many receptors: releases from a table, a greatest age, and a sparse grid."""

import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import xarray as xr
from python_fields import globe

GRID = {"name": "near", "x": [-30, 40, 700], "y": [30, 70, 400], "z": [600, 850], "every": "1h", "class": "source"}


@pytest.fixture
def spec(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    globe().to_netcdf("a.nc")
    return {
        "field": {"source": "netcdf", "files": ["a.nc"], "wind": ["u", "v"]},
        "time": {"runtime": "-2d", "step": "30min"},
        "release": [{"file": "receptors.csv", "count": 3}],
        "physics": {"name": "atmosphere", "parameters": {"max_age_days": 1 / 6}},
    }


def test_a_row_is_like_a_release_of_its_own(spec, tmp_path):
    releases = [
        {"name": "a, b", "place": [4.5, 52, 700], "period": ["2020-01-02T12", "2020-01-02T10"], "mass": 2, "count": 3},
        {"name": "007", "place": [9, 45.25, 800], "period": "2020-01-01T01", "mass": 0.5, "count": 3},
    ]
    expected = tw.reference(spec | {"release": releases})
    for text in (
        'name,lon,lat,z,from,until,mass\n"a, b",4.5,52,700,2020-01-02T12,2020-01-02T10,2\n'
        "007,9,45.25,800,2020-01-01T01,2020-01-01T01,0.5",
        "\ufeff;Name;Latitude;Longitude;z;from;until;mass\r\n0;a, b;52;4,5;700;2020-01-02 12:00;2020-01-02 10:00;2\r\n"
        "1;007;45,25;9;800;2020-01-01 01:00;2020-01-01 01:00;0,5\r\n\r\n",
    ):
        (tmp_path / "receptors.csv").write_bytes(text.encode())
        xr.testing.assert_equal(found := tw.reference(spec), expected)
        assert found.tidewright_releases == "a, b\n007"


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("lon,lat,z,date\n1,2,700,2020-01-02", "`date` is unknown"),
        ("lon,lat,z,time\n1,2,700,2020-01-02\n1,2,700,2021-01-02", "line 3.*outside the run"),
        ("lon,lat,z,time\n1,2,700,02/01/2020", "could be 2020-01-02 or 2020-02-01"),
        ("lon,lat,z,from\n1,2,700,2020-01-02", "both from and until"),
        ("lon,lat,z,count\n1,2,700,5", "gives it too"),
        ("lon,lat,z\n1,,700", "lat is ''"),
        ("lon,lat,z\n", "no rows"),
        ("lon,lat,z,\n1,2,700,\n1,2,700,5", "line 3.*column 4 has no heading"),
        (",lon,lat,z\n2020-01-02,1,2,700", "column 1 has no heading"),
        (",lon,lat,z\n5,1,2,700\n5,3,4,700", "column 1 has no heading"),
        ("east,north\n1,2", "no columns lon and lat"),
    ],
)
def test_a_mistaken_table_is_refused(spec, tmp_path, text, message):
    (tmp_path / "receptors.csv").write_text(text)
    with pytest.raises(tw.BadInput, match=message):
        tw.reference(spec)


def test_a_greatest_age_only_cuts_trajectories_short_even_across_jobs(spec, cluster, tmp_path):
    (tmp_path / "receptors.csv").write_text("lon,lat,z\n5,50,700")
    every_step = {"time.record_every": "30min"}
    ageless = tw.reference(spec, every_step | {"physics.parameters": {}}).isel(obs=slice(9))
    found = tw.reference(spec, every_step).dropna("obs", how="all", subset=["time"])
    assert (found.status == 2).all() and (found.age == 1800 * np.arange(9)).all()
    xr.testing.assert_equal(found.drop_vars(["age", "status"]), ageless.drop_vars("status"))

    first = tw.Cluster(cluster.file).submit(spec, {"time.runtime": "-3h"}).wait(progress=False)
    changes = every_step | {"time.start": "2020-01-02T21", "time.runtime": "-1d", "particles.from": first.id}
    later = first.cluster.submit(spec, changes).wait(progress=False).dataset()
    assert later.time.count("obs").values.tolist() == [3] * 3 + [9] * 3


def test_each_of_many_receptors_gets_its_own_sparse_footprint(spec, cluster):
    random, count = np.random.default_rng(1), 30_000
    times = np.datetime64("2020-01-01") + random.integers(4, 48, count).astype("m8[h]")
    table = {"lon": random.uniform(0, 20, count), "lat": random.uniform(40, 60, count), "z": 700, "time": times}
    pd.DataFrame(table).to_csv("receptors.csv")
    changes = {"grid": [GRID | {"classes": count}], "time.record_every": "30min"}
    job = tw.Cluster(cluster.file).submit(spec, changes).wait(progress=False)
    with pytest.raises(tw.BadInput, match="export it as .parquet"):
        job.grid("near")
    found = pd.read_parquet(job.export_grid("near.parquet", "near", "footprint"))

    steps = pd.read_parquet(job.export("records.parquet")).query("age > 0")
    cells = [steps.source, steps.time.dt.floor("h"), np.floor(10 * steps.lat), np.floor(10 * steps.lon)]
    moles = 25_000 / 9.80665 / 0.0289644  # of air, over a square metre of the layer
    expected = steps.groupby(cells).size() * 1800 / 3 / moles
    places = [found["class"], found.time.dt.floor("h"), np.floor(10 * found.y), np.floor(10 * found.x)]
    pd.testing.assert_series_equal(
        found.set_index(places).footprint.sort_index(), expected, check_names=False, rtol=1e-12
    )
