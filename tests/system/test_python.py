"""The Python package, against a real cluster."""

import os
import shutil
import subprocess
import sys
import tomllib

import numpy as np
import pytest
import tidewright as tw
import xarray as xr
from harness import BINARY, ROOT, GatedJob, write_job
from sphere_job import write_sphere_job


@pytest.fixture(scope="module")
def connection(cluster):
    return tw.Cluster(cluster.file)


@pytest.fixture(scope="module")
def sphere(connection, tmp_path_factory):
    """A finished job, and all of its reference."""
    file = write_sphere_job(tmp_path_factory.mktemp("sphere"))
    return connection.submit(file).wait(progress=False), tw.reference(file)


@pytest.fixture
def small_pages(monkeypatch):
    monkeypatch.setattr(tw.results, "PAGE_BYTES", 100_000)


def test_a_whole_session(tmp_path, capsys):
    spec = tomllib.loads(write_job(tmp_path).read_text())
    seeds = np.random.default_rng(1).uniform(0.1, 0.9, (300, 2))
    release = np.arange(300) % 3 * 0.5
    with tw.Cluster.start(tmp_path / "cluster", nodes=2) as cluster:
        job = cluster.submit(spec, {"time.end": np.float64(3)}, seeds=seeds, release=release).wait()
        job.verify()
        dataset = job.dataset().load()
    assert "100%" in capsys.readouterr().err
    np.testing.assert_array_equal(np.column_stack([dataset.x[:, 0], dataset.y[:, 0]]), seeds)
    np.testing.assert_array_equal(dataset.time[:, 0], release)
    assert (dataset.time.max("obs") == 3).all()

    with tw.Cluster.start(tmp_path / "cluster") as cluster:
        xr.testing.assert_equal(cluster.job(job.id).dataset(), dataset)
        job.delete()
        assert cluster.status()["jobs"] == []


def test_a_dataset_is_the_reference(sphere, small_pages):
    job, reference = sphere
    dataset = job.dataset()
    xr.testing.assert_equal(dataset, reference)
    assert (dataset.tidewright_digest, dataset.tidewright_complete) == (reference.tidewright_digest, 1)
    assert dataset.trajectory.cf_role == "trajectory_id"
    assert 5 < float(dataset.lat.mean()) < 80


@pytest.mark.parametrize(
    "where",
    [
        {"trajectory": 7},
        {"trajectory": 7, "obs": 3},
        {"trajectory": [399, 0, 7, 7], "obs": [2, 0]},
        {"trajectory": slice(390, 10, -37), "obs": slice(1, None, 5)},
        {"trajectory": slice(5, 5)},
        {"obs": -1},
    ],
    ids=str,
)
def test_lazy_indexing(sphere, small_pages, where):
    job, reference = sphere
    xr.testing.assert_equal(job.dataset().isel(where), reference.isel(where))


@pytest.mark.parametrize(
    ("selection", "numbers"),
    [
        ({"member": 1}, range(200, 400)),
        ({"member": [1, 0], "trajectory": slice(198, 202)}, [200, 201, 198, 199]),
        ({"trajectory": np.array([5, 305]), "member": 1}, [305]),
        ({"trajectory": 9}, [9]),
    ],
)
def test_selection_by_trajectory_and_member(sphere, selection, numbers):
    job, reference = sphere
    xr.testing.assert_equal(job.dataset(**selection), reference.sel(trajectory=list(numbers)))


@pytest.mark.parametrize(
    ("first", "last"),
    [("2020-01-01T03:00", "2020-01-01T12:00"), ("2020-01-01T04:00", "2020-01-01T11:00"), ("2020-01-03", None)],
)
def test_selection_by_time(sphere, first, last):
    job, reference = sphere
    dataset = job.dataset(time=slice(first, last)).load()
    wanted = (reference.time >= np.datetime64(first)) & (reference.time <= np.datetime64(last or "2100"))
    for name in ("time", "lon", "steps"):
        np.testing.assert_array_equal(dataset[name].values[dataset.time.notnull()], reference[name].values[wanted])
    np.testing.assert_array_equal(dataset.time.count("obs"), wanted.sum("obs"))
    assert job.dataset(time=np.datetime64("2020-01-02")).sizes["obs"] == 1


def test_only_what_is_used_is_fetched(connection, tmp_path, monkeypatch):
    file = write_job(tmp_path, particles={"count": 20000}, time={"record_every": 0.01})
    job = connection.submit(file).wait(progress=False)
    fetched, export = [], tw.Job.export
    monkeypatch.setattr(tw.Job, "export", lambda *a, **options: fetched.append(options["ids"]) or export(*a, **options))
    dataset = job.dataset()
    assert "20000" in repr(dataset)
    dataset.sel(trajectory=slice(15000, 15009)).load()
    assert fetched == [range(1), range(15000, 15010)]


def test_prefixes_of_a_running_job(cluster, connection, tmp_path):
    gated = GatedJob(tmp_path)
    job = connection.job(gated.start(cluster))
    with pytest.raises(tw.TidewrightError, match="partial"):
        job.dataset()
    with pytest.raises(tw.TidewrightError, match=job.id):
        job.wait(timeout=0.5)
    early = job.dataset(trajectory=slice(100, 200), partial=True)
    times = early.time.load()
    gated.let_through()
    final = job.wait().dataset(trajectory=slice(100, 200))
    assert early.tidewright_complete == 0 and 400 <= times.count() < times.size
    xr.testing.assert_equal(early.x, final.x.where(times.notnull()))


def test_errors_carry_the_command_lines_message(cluster, connection, sphere, tmp_path):
    file = write_job(tmp_path, time={"step": 0.0})
    with pytest.raises(tw.BadInput) as error:
        connection.submit(file)
    assert f"tidewright: {error.value}\n" == cluster("submit", file, expect=2).stderr
    with pytest.raises(tw.BadInput, match="^gyre.toml: .*stpe"):
        connection.submit(file, {"time.stpe": 1})
    with pytest.raises(tw.BadInput, match="seeds"):
        connection.submit(file, seeds=[1, 2, 3])
    for selection in ({"member": 2}, {"trajectory": -1}, {"time": "2021-01-01"}):
        with pytest.raises(tw.BadInput, match=next(iter(selection))):
            sphere[0].dataset(**selection)

    job = connection.job(GatedJob(tmp_path).start(cluster))
    job.cancel()
    with pytest.raises(tw.TidewrightError, match="cancelled"):
        job.wait()


def test_seeds_with_dates_in_another_calendar(tmp_path):
    release = np.array(["2020-01-01T00:00", "2020-01-02T06:00"], "datetime64[m]")
    dataset = tw.reference(write_sphere_job(tmp_path, "noleap"), seeds=[[0, 40, 500]] * 2, release=release)
    assert dataset.time.values[1, 0].isoformat() == "2020-01-02T10:30:00"
    assert dataset.time.values[1, 0].calendar == "noleap"
    assert dataset.time[1, -1].isnull()


def test_a_job_in_a_folder_whose_name_looks_like_a_pattern(tmp_path):
    (folder := tmp_path / "run[1]").mkdir()
    assert tw.reference(write_sphere_job(folder), {"particles.count": 2}).sizes["trajectory"] == 4


def test_once_installed_it_finds_the_program_of_its_checkout(tmp_path):
    checkout = tmp_path / "a checkout"
    shutil.copytree(ROOT / "python", checkout / "python", ignore=shutil.ignore_patterns("build", "*.egg-info"))
    (checkout / "build/bin").mkdir(parents=True)
    (checkout / "build/bin/tidewright").symlink_to(BINARY)
    install = ["-m", "pip", "install", "-q", "--no-deps", "--no-build-isolation", "--target", tmp_path / "site"]
    subprocess.run([sys.executable, *install, checkout / "python"], check=True)
    environment = os.environ | {"PYTHONPATH": str(tmp_path / "site"), "TIDEWRIGHT_BIN": ""}
    found = subprocess.check_output(
        [sys.executable, "-c", "import tidewright; print(tidewright.command.program())"], env=environment, text=True
    )
    assert found.strip() == str(checkout / "build/bin/tidewright")
