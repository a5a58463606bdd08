"""Winds on web servers and S3 give the same bits as files, whatever the store does, and are read once."""

import itertools
import os
import shutil

import pytest
import stores
from harness import Cluster, Reference, tidewright, until
from other_formats import as_dataset, exact_winds, grib_messages, write_zarr
from wind_files import write, write_job


@pytest.fixture(scope="module")
def winds(tmp_path_factory):
    """The folder of a job, its file and its reference. The same winds lie there in several forms."""
    folder, values = tmp_path_factory.mktemp("winds"), exact_winds()
    for name in ("plain", "deflated é=1"):
        (folder / name).mkdir()
    for time_index in range(4):
        write(folder / f"plain/{time_index}.nc", values, records=[time_index], format="NETCDF3_64BIT_OFFSET")
        write(folder / f"deflated é=1/{time_index}.nc", values, records=[time_index], zlib=True)
    write(folder / "all.nc", values)
    write_zarr(folder / "all.zarr", as_dataset(values), chunks=(1, 3, 19, 18))
    (folder / "all.grib").write_bytes(b"".join(grib_messages(values)))
    job = write_job(folder, values, files=["all.nc"])
    return folder, job, Reference(job)


def at(pattern):
    source = next((name for name in ("zarr", "grib") if pattern.endswith(name)), "netcdf")
    return [f'--set=field.files=["{pattern}"]', f'--set=field.source="{source}"']


PATTERNS = ["plain/{0,1,2,3}.nc", "defl*/?.nc", "all.zarr", "all.grib"]


@pytest.mark.parametrize("tls", [False, True])
def test_nginx(start_cluster, winds, tmp_path, tls):
    folder, job, reference = winds
    with stores.nginx(folder, tmp_path, tls=tls) as url:
        env = {"SSL_CERT_FILE": str(tmp_path / "cert.pem"), "CURL_CA_BUNDLE": ""} if tls else {}
        cluster = start_cluster(2, env=env)
        for pattern in PATTERNS:
            job_id = cluster("submit", job, *at(f"{url}/{pattern}"), env=env).stdout.strip()
            assert cluster.wait(job_id)["digest"] == reference.digest
        if tls:
            assert "certificate" in cluster("submit", job, *at(f"{url}/all.nc"), expect=None).stderr


def test_s3_and_its_keys(start_cluster, winds, tmp_path):
    folder, job, reference = winds
    with stores.seaweedfs(tmp_path / "s3") as bucket:
        bucket.put(folder, "run 1")
        (tmp_path / "keys").write_text(f"[lab]\naws_access_key_id = {stores.KEY_ID}\naws_secret_access_key = wrong\n")
        (tmp_path / "config").write_text(f"[profile lab]\nendpoint_url = {bucket.endpoint}\n")
        files = {"AWS_SHARED_CREDENTIALS_FILE": str(tmp_path / "keys"), "AWS_CONFIG_FILE": str(tmp_path / "config")}
        cluster = start_cluster(2, env=stores.NO_AWS | files | {"AWS_PROFILE": "lab"})
        jobs = [cluster("submit", job, *at(f"s3://wind/run 1/{each}"), env=bucket.env).stdout.strip() for each in PATTERNS]

        # The nodes have a wrong key, until their file is mended.
        until(lambda: all("AWS keys" in cluster.status(each)["reason"] for each in jobs), "they pause")
        (tmp_path / "keys").write_text((tmp_path / "keys").read_text().replace("wrong", stores.SECRET))
        assert [cluster.wait(each)["digest"] for each in jobs] == [reference.digest] * len(PATTERNS)

    cluster.down()
    for path in cluster.folder.rglob("*"):
        assert not path.is_file() or stores.SECRET.encode() not in path.read_bytes(), path


@pytest.mark.parametrize("url", ["http://me:hunter2@127.0.0.1:1/a.nc", "https://a.invalid/a.nc?X-Amz-Signature=hunter2"])
def test_a_url_with_a_secret_is_refused_and_not_repeated(winds, url):
    complaint = tidewright("reference", winds[1], *at(url), expect=2).stderr
    assert "netrc" in complaint
    assert "hunter2" not in complaint


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    home = tmp_path_factory.mktemp("home")
    (home / ".netrc").write_text("machine 127.0.0.1 login node password secret\n")
    running = Cluster(home / "cluster").up(3, 1, env={"HOME": str(home)})
    yield running
    running.down()
    shutil.rmtree(home)


@pytest.fixture
def server(winds, tmp_path):
    with stores.unreliable(shutil.copytree(winds[0], tmp_path / "winds")) as running:
        yield running


@pytest.mark.parametrize("pattern", [PATTERNS[0], "all.nc", "all.zarr", "all.grib"])
def test_a_store_that_misbehaves_costs_only_time(cluster, winds, server, pattern):
    faults = [500, 503, 429, "reset", "short", "half", "whole", "late", "early", "gzip", "excuse", "ranged 200"]
    turns = itertools.cycle([each for fault in faults for each in (fault, None, None)])
    server.fault = lambda: next(turns)
    assert cluster.wait(cluster.submit(winds[1], *at(f"{server.url}/{pattern}")))["digest"] == winds[2].digest


def test_a_server_that_always_ignores_ranges(winds, server):
    server.fault = lambda: "whole"
    assert Reference(winds[1], *at(f"{server.url}/all.nc")).digest == winds[2].digest


@pytest.mark.parametrize("size", [64 << 20, (64 << 20) + 1])
def test_but_not_for_an_object_of_over_64_mib(winds, server, size):
    os.truncate(write(server.root / "large.nc", exact_winds(), format="NETCDF3_64BIT_OFFSET"), size)
    server.fault = lambda: "whole"
    done = tidewright("reference", winds[1], *at(f"{server.url}/large.nc"), expect=0 if size == 64 << 20 else 2)
    assert (winds[2].digest if size == 64 << 20 else "ignores ranges") in done.stderr


def test_an_answer_that_does_not_come_is_asked_for_again(winds, server):
    turns = iter(["slow"])
    server.fault = lambda: next(turns, None)
    assert Reference(winds[1], *at(f"{server.url}/all.nc")).digest == winds[2].digest


def submit_and_pause(cluster, job, server, pattern, fault):
    """The store answers `submit`, and fails the nodes. Only they send the password in their ~/.netrc."""
    server.fault_with_password = fault
    job_id = cluster.submit(job, *at(f"{server.url}/{pattern}"))

    def is_paused_for_the_store():
        """It is also paused, for another reason, whenever a busy disk holds etcd up for a few seconds."""
        status = cluster.status(job_id)
        assert status["state"] not in ("done", "failed"), status
        if status["state"] != "paused" or "etcd has no quorum" in status["reason"]:
            return False
        assert server.url in status["reason"], status
        return True

    until(is_paused_for_the_store, "it pauses, and names the store")
    return job_id


@pytest.mark.parametrize("fault", [503, 404, "excuse"])
def test_a_store_that_is_away_pauses_the_job(cluster, winds, server, fault):
    job_id = submit_and_pause(cluster, winds[1], server, "all.zarr", fault)
    server.fault_with_password = None
    assert cluster.wait(job_id)["digest"] == winds[2].digest


@pytest.mark.parametrize(("pattern", "changed"), [("all.nc", "all.nc"), ("all.zarr", "all.zarr/u/**/0")])
def test_an_object_that_changes_fails_the_job(cluster, winds, server, pattern, changed):
    job_id = submit_and_pause(cluster, winds[1], server, pattern, 404)
    for path in server.root.glob(changed):
        os.utime(path, (1e9, 1e9))
    server.fault_with_password = None
    assert "has changed" in cluster("wait", job_id, expect=1).stderr


def test_a_file_that_is_being_restored_behind_a_server_pauses_the_job(cluster, winds, server):
    job_id = submit_and_pause(cluster, winds[1], server, "all.nc", 404)
    whole = shutil.copy2(server.root / "all.nc", server.root / "kept")
    os.truncate(server.root / "all.nc", whole.stat().st_size - 1)
    server.fault_with_password = None
    until(lambda: "404" not in cluster.status(job_id)["reason"] != "", "it sees the short file")
    whole.rename(server.root / "all.nc")
    assert cluster.wait(job_id)["digest"] == winds[2].digest


def test_every_format_keeps_its_bits_while_half_of_the_requests_are_refused(start_cluster, winds, server):
    _, job, reference = winds
    cluster = start_cluster(3)
    server.fault = itertools.cycle([None, 503]).__next__
    for pattern in ("plain/{0,1,2,3}.nc", "all.nc", "all.zarr", "all.grib"):
        assert cluster.wait(cluster.submit(job, *at(f"{server.url}/{pattern}")))["digest"] == reference.digest


def test_the_disk_cache_serves_later_jobs_and_outlives_a_restart(start_cluster, winds, server):
    _, job, reference = winds
    cluster = start_cluster(3, cache_disk="16MiB")

    def bytes_read(digest=reference.digest):
        status = cluster.wait(cluster.submit(job, *at(f"{server.root}/plain/*.nc")))
        assert status["digest"] == digest
        return status["source_bytes_read"]

    size = sum(path.stat().st_size for path in server.root.glob("plain/*"))
    assert bytes_read() >= 0.9 * size
    assert bytes_read() == 0
    cluster.down()
    cluster.up()
    assert bytes_read() == 0

    for path in cluster.folder.glob("nodes/*/data/cache/*/*"):
        path.write_bytes(bytes(path.stat().st_size))
    assert bytes_read() >= 0.9 * size

    write(server.root / "plain/2.nc", exact_winds(seed=2), records=[2], format="NETCDF3_64BIT_OFFSET")
    changed = Reference(job, *at(f"{server.root}/plain/*.nc")).digest
    assert changed != reference.digest
    assert 0 < bytes_read(changed)
