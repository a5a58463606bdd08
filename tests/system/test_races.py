"""Real clusters with several threads a node, under ThreadSanitizer. `make test-races` builds for it, and runs this."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import BINARY, Reference, until, write_job
from test_files_cluster import ensemble

pytestmark = pytest.mark.skipif(b"__tsan_init" not in BINARY.read_bytes(), reason="needs `make test-races`")


@pytest.fixture(autouse=True)
def no_reports(tmp_path, monkeypatch):
    """A cluster outlives the death of a node, so each process leaves its reports in a file."""
    monkeypatch.setenv("TSAN_OPTIONS", f"{os.environ.get('TSAN_OPTIONS', '')} log_path={tmp_path}/race")
    yield
    reports = [path.read_text(errors="replace") for path in tmp_path.glob("race.*")]
    assert not reports, reports[0]


TUNING = {"leg_steps": 10, "shard_size": 500}


def on_a_formula(folder):
    return [
        write_job(
            folder, "vortices", field={"cells": [32] * 3}, particles={"count": 4000}, time={"end": 0.6}, tuning=TUNING
        )
    ]


def on_files(folder):
    return [
        *ensemble(folder, "--interval-h 6 --compress --chunk 2 5 20 32"),
        "--set=time.end=2020-01-01T12:00:00Z",
        "--set=particles.count=1000",
        "--set=tuning.leg_steps=6",
    ]


@pytest.mark.parametrize("make_job", [on_a_formula, on_files])
@pytest.mark.parametrize(("nodes", "threads"), [(2, 8), (3, 4)])
def test_jobs_at_once_and_an_export(start_cluster, tmp_path, make_job, nodes, threads):
    job = make_job(tmp_path)
    cluster = start_cluster(nodes, threads, field_memory="16MiB", cache_disk="64MiB")
    ids = [cluster.submit(*job), cluster.submit(*job, "--set=name=twin")]
    reference = Reference(*job)
    assert [cluster.wait(each)["digest"] for each in ids] == [reference.digest] * 2
    cluster("export", ids[0], "-o", tmp_path / "tracks.nc")


@pytest.mark.parametrize("make_job", [on_a_formula, on_files])
def test_a_node_is_killed_and_comes_back(start_cluster, tmp_path, make_job):
    job = make_job(tmp_path)
    cluster = start_cluster(3, 4, field_memory="16MiB")
    job_id = cluster.submit(*job)
    until(lambda: cluster.status(job_id)["steps"] > 0, "the job has begun")
    os.kill(cluster.pid(1), signal.SIGKILL)
    reference = Reference(*job)
    cluster.up()
    assert cluster.wait(job_id)["digest"] == reference.digest


def test_questions_at_once_beside_a_job(start_cluster, tmp_path):
    cluster = start_cluster(2, 8)
    job_id = cluster.trace(*on_a_formula(tmp_path))
    (grids := tmp_path / "grids.toml").write_text('[[grid]]\nname = "a"\nx = [0, 1, 8]\ny = [0, 1, 8]\n')

    def ask(nth):
        return (
            cluster.read(job_id, "--time", "0.2/0.4", "--variables", "y"),
            cluster("scan", job_id, "p.y < min(p.history('y', 3))").stdout,
            cluster("export", job_id, "--grid", "a", "--from-records", grids, "-o", tmp_path / f"{nth}.nc").stderr,
        )

    twin = cluster.submit(*on_a_formula(tmp_path), "--set=name=twin")
    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(ask, range(4))) == {ask(4)}
    cluster.wait(twin)
