"""The benchmark's winds, behind a store that limits requests, are read about once."""

import contextlib
import json
import os
import signal
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest
import stores
from harness import Reference, until
from ports import free_ports

BENCH = Path(__file__).parents[2] / "bench/member"
JOB = """
[field]
files = ["{url}/240x241x24/m0/w0{{0,1}}{{0,1,2,3,4,5,6,7,8,9}}.nc"]
wind = ["u", "v", "w"]
[time]
start = 2020-01-01T00:00:00Z
runtime = "19h"
step = "20min"
[physics]
name = "rk4"
[particles]
count = 4000
region = [[0, 360], [-85, 85], [60, 990]]
"""
WIND_BYTES = 20 * 240 * 241 * 24 * 3 * 4  # too many for checksums, so `submit` does not read them


@pytest.fixture(scope="module")
def programs(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("programs")
    flags = ["-std=c++20", "-O1", "-ffp-contract=off", "-pthread"]
    builds = [
        subprocess.Popen(["g++", *flags, BENCH / f"{name}.cpp", "-o", folder / name]) for name in ("archive", "store")
    ]
    assert [build.wait() for build in builds] == [0, 0]
    return folder


@contextlib.contextmanager
def serving(program: Path, *arguments: object) -> Iterator[int]:
    (port,) = free_ports(1)
    command = [program, *map(str, (port, *arguments))]
    with stores._running(command, lambda: stores._listens(port), program.with_name(f"{port}.log")):
        yield port


def job_at(port: int, folder: Path) -> Path:
    (path := folder / f"{port}.toml").write_text(JOB.format(url=f"http://127.0.0.1:{port}"))
    return path


def counts(port: int) -> dict[str, int]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return json.load(opener.open(f"http://127.0.0.1:{port}/counts"))


@pytest.fixture(scope="module")
def archive(programs: Path) -> Iterator[tuple[int, str]]:
    """Its port, and the job's digest."""
    with serving(programs / "archive") as port:
        yield port, Reference(job_at(port, programs), "--fast").digest


@pytest.mark.parametrize("refuse", [0, 2])
def test_nodes_join_their_requests_while_those_are_limited_and_outlast_a_loss(start_cluster, programs, archive, refuse):
    cluster = start_cluster(4)
    with serving(programs / "store", archive[0], "first_ms=20:30", "requests_s=100", f"refuse={refuse}") as port:
        job_id = cluster.submit(job_at(port, programs))
        until(lambda: counts(port)["bytes"] > WIND_BYTES / 3, "a third is read")
        os.kill(cluster.pid(3), signal.SIGKILL)
        assert cluster.wait(job_id)["digest"] == archive[1]
        assert counts(port)["requests"] < WIND_BYTES / 100_000  # unjoined, they have 60 kB or less
    assert "join their ranges" in (cluster.node_folder(0) / "log").read_text()


def test_a_bucket_that_refuses_nothing_gets_long_requests(start_cluster, programs, archive):
    with serving(programs / "store", archive[0], "first_ms=20:30") as port:
        env = {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}", "AWS_NO_SIGN_REQUEST": "true"}
        cluster = start_cluster(4, env=env)
        (job := programs / "bucket.toml").write_text(JOB.format(url="s3:/"))
        job_id = cluster("submit", job, env=env).stdout.strip()
        assert cluster.wait(job_id)["digest"] == archive[1]
        assert counts(port)["requests"] < WIND_BYTES / 100_000  # a tile has 60 kB on each level


def test_a_node_that_was_away_gets_its_wind_from_the_disks_of_its_heirs(start_cluster, programs, archive):
    cluster = start_cluster(4, cache_disk="400MiB")

    def bytes_read(*arguments: str) -> int:
        status = cluster.wait(cluster.submit(job_at(archive[0], programs), *arguments))
        assert arguments or status["digest"] == archive[1]
        return status["source_bytes_read"]

    bytes_read("--set=time.runtime='9h'")
    os.kill(cluster.pid(3), signal.SIGSTOP)
    try:
        until(lambda: any(node["standing"] == "absent" for node in cluster.status()["nodes"]), "it is absent")
        bytes_read()
    finally:
        os.kill(cluster.pid(3), signal.SIGCONT)
    until(lambda: all(node["standing"] == "present" for node in cluster.status()["nodes"]), "it is back")
    assert bytes_read() < WIND_BYTES / 16  # its own disk lacks an eighth
