"""No command writes over one of its job's inputs."""

import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import wind_files
import xarray as xr
from harness import tidewright
from tidewright.job_file import job_file


@pytest.fixture
def job(tmp_path):
    winds = wind_files.flat_winds(hours=range(8))
    for part in range(4):
        wind_files.write(tmp_path / f"wind{part}.nc", winds, records=slice(2 * part, 2 * part + 2))
    return wind_files.write_job(tmp_path, winds, end_h=1, files=["wind?.nc"])


def refused(victim, *command):
    before = victim.read_bytes()
    said = tidewright(*command, expect=2).stderr
    assert victim.read_bytes() == before
    return said


@pytest.mark.parametrize("name", ["wind0.nc", "wind3.nc"])
@pytest.mark.parametrize("command", ["run", "reference"])
def test_an_output_does_not_replace_the_wind(job, command, name):
    wind = job.with_name(name)
    assert "own input" in refused(wind, command, job, "-o", wind)


def test_nor_by_another_path(job):
    job.with_name("link").symlink_to(job.parent)
    assert "own input" in refused(job.with_name("wind0.nc"), "reference", job, "-o", job.parent / "link/wind0.nc")


def test_nor_does_an_export_replace_the_wind_or_the_earlier_result(job, cluster):
    earlier = job.with_name("earlier.nc")
    for _ in range(2):  # an earlier output that is no input is replaced
        tidewright("reference", job, "-o", earlier)
    later = wind_files.write_job(job.parent, wind_files.flat_winds(hours=range(8)), 1, 2, files=["wind?.nc"])
    later.write_text(later.read_text().replace('file = "seeds.csv"', 'from = "earlier.nc"'))
    job_id = cluster.trace(later)
    for victim in (earlier, job.with_name("wind0.nc")):
        assert "own input" in refused(victim, "export", job_id, "--cluster", cluster.file, "-o", victim)


@pytest.mark.parametrize("name", ["seeds.csv", "wind0.nc", None])
def test_the_list_of_dropped_rows_replaces_no_input(job, name):
    victim = job.with_name(name or job.name)
    assert "no earlier list" in refused(victim, "reference", job, "--set", f'particles.dropped="{victim.name}"')


def test_but_it_replaces_an_earlier_list(job):
    job.with_name("dropped.txt").write_text("3\n14\n")
    tidewright("reference", job, "--set", 'particles.dropped="dropped.txt"')
    assert job.with_name("dropped.txt").read_text() == ""


@pytest.mark.parametrize("opened", [str, xr.load_dataset, lambda path: xr.load_dataset(path).isel(time=[0, 1])])
def test_nor_does_python_replace_the_wind(job, opened):
    wind = job.with_name("wind0.nc")
    before = wind.read_bytes()
    with pytest.raises(tw.BadInput, match="own input"):
        tw.trace(tw.rk4, opened(wind), count=3, runtime="1h", step="10min", out=wind)
    assert wind.read_bytes() == before


RUN = {"runtime": "1h", "step": "10min", "progress": False, "threads": 1}


def is_kept(victim, *arguments, **more):
    before = victim.read_bytes()
    with pytest.raises(tw.BadInput, match="own input"):
        tw.trace(tw.rk4, *arguments, out=victim, **RUN | more)
    return victim.read_bytes() == before


@pytest.fixture
def seeds(job):
    table = pd.read_csv(job.with_name("seeds.csv"))
    table.to_xarray().to_netcdf(job.with_name("seeds.nc"))
    return job.with_name("seeds.nc")


@pytest.mark.parametrize(
    "given",
    [
        lambda ds: {"seeds": ds},
        lambda ds: {name: ds[name] for name in "xyz"},
        lambda ds: {name: ds[name].values for name in "xyz"},
        lambda ds: {"seeds": ds.to_dataframe()},
    ],
)
def test_nor_the_file_behind_its_seeds(job, seeds, given):
    assert is_kept(seeds, job.with_name("wind0.nc"), **given(xr.load_dataset(seeds)))


def test_nor_a_later_file_of_a_joined_wind(job):
    joined = xr.concat([xr.load_dataset(job.with_name(f"wind{part}.nc")) for part in range(2)], "time")
    assert is_kept(job.with_name("wind1.nc"), joined, count=3)


def test_nor_the_second_of_two_results_that_go_on_together(job):
    wind, paths = job.with_name("wind?.nc"), [job.with_name(name) for name in ("a.nc", "b.nc")]
    both = xr.concat(
        [tw.trace(tw.rk4, wind, count=3, seed=n, out=out, **RUN) for n, out in enumerate(paths)], "trajectory"
    )
    assert is_kept(paths[1], wind, both.isel(obs=-1).dropna("trajectory")[["x", "y", "z"]])


def test_but_python_replaces_an_empty_file_and_its_earlier_result(job, seeds):
    (out := job.with_name("out.nc")).touch()
    for minutes in (10, 20):
        run = RUN | {"runtime": 60 * minutes, "record_every": 600, "out": out}
        with tw.trace(tw.rk4, job.with_name("wind0.nc"), xr.load_dataset(seeds), **run) as result:
            assert result.sizes["obs"] == minutes // 10 + 1


@pytest.mark.parametrize("ending", [".nc", ".zarr"])
def test_and_its_result_from_other_seeds(tmp_path, ending):
    for seeds in (places(9), places(9), places(20), places(9, seed=1), places(9).round(3), places(9).round(3)):
        with tw.trace(tw.rk4, GYRE, seeds, out=tmp_path / f"a{ending}", **LEG) as result:
            assert (result.x[:, 0] == seeds[:, 0]).all()


def test_a_later_export_spares_the_seeds_and_its_own_arguments(job, seeds, cluster):
    done = tw.Cluster(cluster.file).submit(job, seeds=xr.load_dataset(seeds)).wait(progress=False)
    export = ["export", done.id, "--cluster", cluster.file]
    assert "own input" in refused(seeds, *export, "-o", seeds)
    (ids := job.with_name("ids.nc")).write_text("0\n")
    assert "own input" in refused(ids, *export, "--ids-from", ids, "-o", ids)


def test_nor_the_file_that_arrays_have_forgotten(job, seeds, cluster):
    table = xr.load_dataset(seeds).to_dataframe()
    table.to_parquet(seeds.with_suffix(".parquet"))
    done = tw.Cluster(cluster.file).submit(job, seeds=table.to_dict("list")).wait(progress=False)
    for victim in (seeds, seeds.with_suffix(".parquet")):
        assert "own input" in refused(victim, "export", done.id, "--cluster", cluster.file, "-o", victim)


GYRE = {"source": "double-gyre", "cells": [16, 8], "interval": 0.25}
LEG = {"runtime": 1, "step": 0.25, "record_every": 0.5, "progress": False, "threads": 1}


def places(count, seed=0):
    return np.random.default_rng(seed).uniform(0.1, 0.9, (count, 2))


@pytest.mark.parametrize(
    "taken",
    [
        lambda records: records[:, -1].tolist(),
        lambda records: records[::-7, 1].astype(np.float32),
        lambda records: records[:, -1].round(3),
        lambda records: np.vstack([places(500, seed=1), records[:1, -1]]),
        lambda records: np.vstack([places(500, seed=1), records[:1, -1], places(500, seed=2)]),
        lambda records: records[:, -1] * [1, 0.5],
        lambda records: records[1:, -1].round(4),
    ],
)
def test_nor_the_result_that_gave_bare_numbers(tmp_path, taken):
    first = tw.trace(tw.rk4, GYRE, places(100), out=tmp_path / "a.nc", **LEG).load()
    assert is_kept(tmp_path / "a.nc", GYRE, taken(np.dstack([first.x, first.y])), **LEG)


@pytest.mark.parametrize("ending", [".nc", ".zarr", ".parquet"])
def test_a_result_is_replaced_by_any_run_but_one_that_starts_from_it(tmp_path, cluster, ending):
    def traced(seeds, end=1):
        time = {"start": 0, "end": end, "step": 0.25, "record_every": 0.5}
        job = {"field": GYRE, "time": time, "physics": {"name": "rk4"}}
        return tw.Cluster(cluster.file).submit(job, seeds=seeds).wait(progress=False)

    first, whole, last = traced(places(100)), tmp_path / f"whole{ending}", tmp_path / f"last{ending}"
    for job in (first, traced(places(100), end=2), traced(places(100, seed=1)), first, traced(places(10)), first):
        job.export(whole)
        job.export(last, time=1)
    ends = first.dataset().isel(obs=-1)
    onward = traced(np.column_stack([ends.x, ends.y]))
    for victim in (whole, last):
        with pytest.raises(tw.BadInput, match="own input"):
            onward.export(victim)


@pytest.mark.parametrize("ending", [".nc", ".parquet"])
def test_a_later_export_seeks_all_the_seeds(tmp_path, cluster, ending):
    def traced(seeds, **particles):
        time = {"start": 0, "end": 1, "step": 0.25, "record_every": 0.5}
        job = {"field": GYRE, "time": time, "physics": {"name": "rk4"}, "particles": particles}
        return tw.Cluster(cluster.file).submit(job, seeds=seeds).wait(progress=False)

    seeds = places(1000)
    first, out = traced(seeds), tmp_path / f"a{ending}"
    first.export(out)
    last = first.dataset().isel(obs=-1)
    ends = np.column_stack([last.x, last.y])
    seeds[500] = ends[500]  # no sampled row has changed
    for onward in (traced(seeds), traced(seeds, release=[0, 0.5]), traced(ends[1:].round(4))):
        assert "lead to this job's seeds" in refused(out, "export", onward.id, "--cluster", cluster.file, "-o", out)
    traced(places(1000, seed=1), release=[0, 0.5]).export(out)


@tw.physics
def with_a_table(p, field, dt, table=""):
    tw.rk4(p, field, dt)


@pytest.mark.parametrize(
    "guard", [{"inputs": ["wind3.nc"]}, {"inputs": "wind3.nc"}, {"physics.parameters.table": "wind3.nc"}]
)
def test_python_keeps_the_folder_of_further_inputs(job, monkeypatch, guard):
    monkeypatch.chdir(job.parent)
    victim = job.with_name("wind3.nc")
    before = victim.read_bytes()
    with pytest.raises(tw.BadInput, match="own input"):
        tw.trace(with_a_table, xr.load_dataset("wind0.nc"), count=3, changes=guard, out=victim, **RUN)
    monkeypatch.chdir("/")
    with job_file(job, guard | {"physics.source": with_a_table, "field.files": ["wind0.nc"]}) as written:
        assert "own input" in refused(victim, "reference", written, "-o", victim)
    assert victim.read_bytes() == before


def test_nor_a_file_that_a_list_among_the_parameters_names(tmp_path):
    (table := tmp_path / "table.nc").write_text("1.5")

    @tw.physics(a=0.0)
    def physics(p, field, dt, tables=()):
        p.a = len(tables)

    job = {"field": GYRE, "time": {"start": 0, "end": 1, "step": 0.25}, "particles": {"count": 1}}
    with job_file(job | {"physics": {"source": physics, "parameters": {"tables": [str(table)]}}}) as path:
        assert "own input" in refused(table, "reference", path, "-o", table)
