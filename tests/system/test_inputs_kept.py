"""No command writes over one of its job's inputs."""

from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import tomli_w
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
    for flags in ([], ["--overwrite"]):
        assert "own input" in refused(wind, command, job, "-o", wind, *flags)


def test_nor_do_dropped_seeds_replace_a_table_of_whole_numbers(job):
    (table := job.with_name("table.txt")).write_text("1\n2\n")
    settings = ["inputs=['table.txt']", "particles.outside=drop", "particles.dropped=table.txt"]
    assert "own input" in refused(table, "reference", job, *(f"--set={each}" for each in settings))


@pytest.mark.parametrize("name", ["table*.nc", "table[12].nc", "{table1,other}.nc", "*.nc"])
def test_nor_what_a_pattern_of_further_inputs_matches(tmp_path, name):
    (folder := tmp_path / "run[1]").mkdir()
    (table := folder / "table1.nc").write_text("1.5")
    (job := folder / "job.toml").write_text(tomli_w.dumps(SMALL | {"inputs": [name]}))
    assert "own input" in refused(table, "reference", job, "-o", table, "--overwrite")
    with job_file(job, {"name": "changed"}) as written:
        assert "own input" in refused(table, "reference", written, "-o", table, "--overwrite")
    tidewright("reference", job, "-o", folder / "out.nc")


@pytest.mark.parametrize("name", ["tabel*.nc", "~/table.nc", "**/table.nc"])
def test_a_pattern_of_further_inputs_that_may_miss_its_files_is_refused(job, name):
    assert "inputs" in tidewright("reference", job, f"--set=inputs=['{name}']", expect=2).stderr


def test_an_output_does_not_replace_the_list_of_dropped_rows(job):
    out = job.with_name("out.nc")
    assert "own input" in tidewright("reference", job, "--set=particles.dropped=out.nc", "-o", out, expect=2).stderr
    assert out.read_bytes() == b""


def test_python_finds_the_home_folder(tmp_path, cluster, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    (tmp_path / "job.toml").write_text(tomli_w.dumps(SMALL | A_GRID))
    done = tw.Cluster(cluster.file).submit("~/job.toml").wait(progress=False)
    assert done.export("~/out.nc") == tmp_path / "out.nc"
    assert done.export_grid("~/grid.nc", "g").samefile(tmp_path / "grid.nc")
    later = tw.trace(tw.rk4, GYRE, continue_from="~/out.nc", start=1, **LEG)
    assert (later.x[:, 0] == xr.load_dataset(tmp_path / "out.nc").x[:, -1]).all()
    with job_file(SMALL, {"field.mesh": "~/mesh.nc"}) as written:
        assert f'"{tmp_path}/mesh.nc"' in written.read_text()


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
        tw.trace(tw.rk4, opened(wind), count=3, runtime="1h", step="10min", out=wind, overwrite=True)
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


def test_but_python_replaces_an_empty_file_and_if_told_to_its_earlier_result(job, seeds):
    (out := job.with_name("out.nc")).touch()
    for minutes in (10, 20):
        run = RUN | {"runtime": 60 * minutes, "record_every": 600, "out": out, "overwrite": minutes > 10}
        with tw.trace(tw.rk4, job.with_name("wind0.nc"), xr.load_dataset(seeds), **run) as result:
            assert result.sizes["obs"] == minutes // 10 + 1


def test_a_later_export_spares_the_seeds_and_its_own_arguments(job, seeds, cluster):
    done = tw.Cluster(cluster.file).submit(job, seeds=xr.load_dataset(seeds)).wait(progress=False)
    export = ["export", done.id, "--cluster", cluster.file]
    assert "own input" in refused(seeds, *export, "-o", seeds, "--overwrite")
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
        lambda records: np.vstack([places(501, seed=1), records[:5, -1].astype(np.float32), places(494, seed=2)]),
        lambda records: places(100, seed=1),
    ],
)
def test_nor_the_result_that_gave_bare_numbers(tmp_path, taken):
    first = tw.trace(tw.rk4, GYRE, places(100), out=tmp_path / "a.nc", **LEG).load()
    assert is_kept(tmp_path / "a.nc", GYRE, taken(np.dstack([first.x, first.y])), **LEG)


SMALL = {
    "field": GYRE,
    "time": {"start": 0, "end": 1, "step": 0.25},
    "particles": {"count": 3},
    "physics": {"name": "rk4"},
}
A_GRID = {"grid": [{"name": "g", "x": [0, 2, 2], "y": [0, 1, 1]}]}
STILL = "import tidewright as tw\n@tw.physics\ndef still(p, field, dt):\n    pass\n"


def stamps(path):
    return {each: each.stat().st_mtime_ns for each in [path, *path.rglob("*")]}


@pytest.mark.parametrize("kind", ["names all", "arrays", "Python physics"])
def test_every_output_is_replaced_if_the_job_names_all_its_inputs_or_if_told_to(tmp_path, cluster, kind):
    (tmp_path / "still.py").write_text(STILL)
    more = {"arrays": {"unnamed_inputs": True}, "Python physics": {"physics": {"source": "still.py"}}}.get(kind, {})
    (job := tmp_path / "job.toml").write_text(tomli_w.dumps(SMALL | A_GRID | more))
    there = [cluster.trace(job), "--cluster", cluster.file]
    outputs = [(ending, ["export", *there]) for ending in ("nc", "zarr", "parquet")]
    outputs += [("zarr", ["export", *there, "--parallel"]), ("nc", ["scan", *there, "p.x > 0"])]
    outputs += [("parquet", ["export", *there, "--grid", "g"]), ("zarr", ["reference", job, "--grid", "g"])]
    outputs += [("nc", ["reference", job]), ("nc", ["run", job, "--nodes", 2, "--threads", 1])]
    for ending in ("nc", "zarr", "parquet"):
        cluster("export", there[0], "-o", tmp_path / f"out.{ending}")
    for ending, command in outputs:
        before = stamps(out := tmp_path / f"out.{ending}")
        if more:
            assert "--overwrite" in tidewright(*command, "-o", out, expect=2).stderr
            assert stamps(out) == before
        tidewright(*command, "-o", out, *["--overwrite"] * bool(more))
        assert stamps(out) != before


@pytest.mark.parametrize("name", ["", ":east"])
def test_nor_what_a_conditions_file_may_read(tmp_path, cluster, name):
    mask, file = tmp_path / "mask.nc", tmp_path / "east.py"
    file.write_text(f"EDGE = float(open({str(mask)!r}).read())\ndef east(p):\n    return p.x > EDGE\n")
    (job := tmp_path / "job.toml").write_text(tomli_w.dumps(SMALL))
    there = [cluster.trace(job), "--cluster", cluster.file]
    for command in (["scan", *there], ["export", *there, "--where"]):
        mask.write_text("0.5")
        assert "condition" in refused(mask, *command, f"{file}{name}", "-o", mask)
        tidewright(*command, f"{file}{name}", "-o", mask, "--overwrite")


def test_so_is_each_of_pythons(tmp_path, cluster):
    out, done = tmp_path / "out.nc", tw.Cluster(cluster.file).submit(SMALL | A_GRID).wait(progress=False)
    done.export(out)
    for write in (
        lambda **how: done.export(out, **how),
        lambda **how: done.export_grid(out, "g", **how),
        lambda **how: tw.trace(tw.rk4, GYRE, count=3, out=out, **LEG, **how).close(),
        lambda **how: tw.trace(tw.rk4, GYRE, count=3, out=out, cluster=cluster.file, **LEG, **how).close(),
        lambda **how: tw.trace(
            tw.rk4, GYRE, count=3, grid=A_GRID["grid"][0], out=out, cluster=cluster.file, **LEG, **how
        ).close(),
    ):
        before = stamps(out)
        with pytest.raises(tw.BadInput, match="overwrite=True"):
            write()
        assert stamps(out) == before
        write(overwrite=True)
        assert stamps(out) != before


@pytest.mark.parametrize("ending", ["png", "pdf", "svg"])
def test_plot_replaces_its_own_picture_and_no_input(tmp_path, cluster, ending):
    (mask := tmp_path / f"mask.{ending}").write_text("land")
    (job := tmp_path / "job.toml").write_text(tomli_w.dumps(SMALL | {"inputs": [mask.name]}))
    cluster("export", job_id := cluster.trace(job), "-o", out := tmp_path / "out.nc")
    assert "own input" in refused(mask, "plot", job_id, "--cluster", cluster.file, "-o", mask, "--overwrite")
    assert "--overwrite" in refused(mask, "plot", out, "-o", mask)
    tidewright("plot", out, "-o", mask, "--overwrite")
    tidewright("plot", out, "-o", mask)


@pytest.mark.parametrize("url", ["s3://lab/a.zarr", "gs://lab/a.zarr", "https://me:MadeUp@lab/a.zarr"])
def test_no_output_takes_a_url_for_a_folder(tmp_path, cluster, monkeypatch, url):
    exported = url if url.startswith("https") else str(Path(url))  # `export` writes to a bucket that is spelt rightly
    monkeypatch.chdir(tmp_path)
    Path(url).parent.mkdir(parents=True)
    Path("job.toml").write_text(tomli_w.dumps(SMALL))
    done = tw.Cluster(cluster.file).submit("job.toml").wait(progress=False)
    there = [done.id, "--cluster", cluster.file]
    for command in (
        ["run", "job.toml"],
        ["reference", "job.toml"],
        ["export", *there],
        ["scan", *there, "p.x > 0"],
        ["plot", *there],
    ):
        said = tidewright(*command, "-o", exported if command[0] == "export" else url, expect=2).stderr
        assert "URL" in said and "MadeUp" not in said
    for out in (url, Path(url)):
        with pytest.raises(tw.BadInput, match="URL"):
            tw.trace(tw.rk4, GYRE, count=3, out=out, cluster=cluster.file, **LEG)
    for out in (exported, Path(url)):
        with pytest.raises(tw.BadInput, match="URL"):
            done.export(out)
    assert not any(Path(url).parent.iterdir())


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
        tw.trace(with_a_table, xr.load_dataset("wind0.nc"), count=3, changes=guard, out=victim, overwrite=True, **RUN)
    monkeypatch.chdir("/")
    with job_file(job, guard | {"physics.source": with_a_table, "field.files": ["wind0.nc"]}) as written:
        assert "own input" in refused(victim, "reference", written, "-o", victim, "--overwrite")
    assert victim.read_bytes() == before


@pytest.mark.parametrize("kind", [list, set, np.array, pd.Series, lambda names: np.array([names], object)])
def test_nor_a_file_that_a_list_among_the_parameters_names(tmp_path, kind):
    (table := tmp_path / "table.nc").write_text("1.5")

    @tw.physics(a=0.0)
    def physics(p, field, dt, tables=()):
        p.a = 1.0

    job = {"field": GYRE, "time": {"start": 0, "end": 1, "step": 0.25}, "particles": {"count": 1}}
    with job_file(job | {"physics": {"source": physics, "parameters": {"tables": kind([str(table)])}}}) as path:
        assert "own input" in refused(table, "reference", path, "-o", table, "--overwrite")
