"""A cluster is not healthy while it knows of a job that it cannot list."""

import base64
import shutil

from harness import until, write_job
from test_etcd_members import Etcd


def check_is_missed_until_deleted(cluster, job, cause):
    until(lambda: cause in cluster("status", job, expect=1).stderr, "the job is missed")
    status = cluster.status()
    assert not status["healthy"] and not status["jobs"]
    assert any("etcd has lost a job" in warning and job in warning for warning in status["warnings"])
    assert job in cluster("backup", cluster.folder / "saved", expect=1).stderr
    cluster("delete", job)
    until(lambda: cluster.status()["healthy"], "the cluster is healthy")
    cluster("backup", cluster.folder / "saved")
    cluster("status", job, expect=2)


def test_a_job_of_which_only_its_end_is_left(start_cluster, tmp_path):
    cluster = start_cluster(7)
    job = cluster.trace(write_job(tmp_path, particles={"count": 1}, time={"end": 0.1}))
    deeds = [cluster.node_folder(node) / f"data/{job}.job" for node in range(7)]
    until(lambda: all(deed.exists() and deed.stat().st_size for deed in deeds), "every node has noted the end")
    cluster.down()
    shutil.rmtree(cluster.folder / "etcd")
    for deed in sorted(deeds, key=lambda deed: deed.stat().st_size)[1:]:
        shutil.rmtree(deed.parent)
    cluster.up()("forget", "--absent")
    check_is_missed_until_deleted(cluster, job, "no living node has its definition")


def test_a_job_of_which_only_a_damaged_record_is_left(start_cluster):
    cluster, job = start_cluster(2), "00000000000000ab"
    etcd = Etcd(cluster.file)
    entry = {"key": base64.b64encode(f"jobs/{job}".encode()).decode(), "value": "AAAA"}
    until(lambda: etcd.call(0, "/v3/kv/put", entry), "it is written")
    cluster.down()
    check_is_missed_until_deleted(cluster.up(), job, "is damaged in etcd")
