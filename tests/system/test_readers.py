"""The file that `share` writes reads results and status, and can do nothing else."""

import os
import signal
import tomllib

import pytest
import tomli_w
from harness import Reference, tidewright, until, write_job


def shared(cluster, folder):
    cluster("share", "-o", folder / "reader.toml")
    return lambda *arguments, **options: tidewright(*arguments, "--cluster", folder / "reader.toml", **options)


def test_a_reader_reads_and_changes_nothing(cluster, tmp_path):
    file = write_job(tmp_path, "jet")
    job_id = cluster.trace(file)
    reader = shared(cluster, tmp_path)
    assert reader("read", job_id).stdout == Reference(file).csv
    assert job_id in reader("status").stdout
    for command in (["wait"], ["verify"], ["status"], ["export", "-o", tmp_path / "out.nc"]):
        reader(*command, job_id)

    for command in (
        ["submit", file],
        ["cancel", job_id],
        ["delete", job_id],
        ["export", job_id, "-o", tmp_path / "out.zarr", "--parallel"],
        ["node", "--data", tmp_path / "data", "--listen", "127.0.0.1:1"],
    ):
        assert "can only read" in reader(*command, expect=2).stderr
    assert [(job["id"], job["state"]) for job in cluster.status()["jobs"]] == [(job_id, "done")]


def test_its_key_is_of_no_use_as_the_clusters(cluster, tmp_path):
    shared(cluster, tmp_path)
    text = (tmp_path / "reader.toml").read_text()
    full = tomllib.loads(cluster.file.read_text())
    assert full["credentials"]["key"] not in text and "BEGIN" not in text and "etcd" not in text

    tidewright("init", "--cluster", tmp_path / "forged.toml", "--etcd", "127.0.0.1:1")
    forged = tomllib.loads((tmp_path / "forged.toml").read_text()) | {"contacts": full["contacts"]}
    forged["credentials"]["key"] = tomllib.loads(text)["credentials"]["reader_key"]
    (tmp_path / "forged.toml").write_text(tomli_w.dumps(forged))
    assert "cannot reach" in tidewright("status", "--cluster", tmp_path / "forged.toml", expect=1).stderr


@pytest.mark.parametrize("lost", ["coordinator", "etcd"])
def test_a_reader_outlasts_a_loss(start_cluster, tmp_path, lost):
    cluster = start_cluster(4)
    file = write_job(tmp_path, "jet")
    job_id = cluster.trace(file)
    reader = shared(cluster, tmp_path)
    for pid in cluster.etcd_pids() if lost == "etcd" else [cluster.pid(cluster.status()["coordinator"])]:
        os.kill(pid, signal.SIGKILL)
    read = until(lambda: (done := reader("read", job_id, expect=None)).returncode == 0 and done, "it reads")
    assert read.stdout == Reference(file).csv
