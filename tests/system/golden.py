"""Keeps what a version stores, so that every later version can be made to read it. At each release, run

    build/venv/bin/python tests/system/golden.py

and commit the archive. It holds two nodes' data folders, etcd's entries, and what clients were told. It holds no keys.
"""

import base64
import json
import shutil
import subprocess
import tarfile
import tempfile
import tomllib
from pathlib import Path

import wind_files
from harness import Cluster, tidewright, write_drifters

ARCHIVES = Path(__file__).with_name("golden")
STATUS_KEYS = "name state reason trajectories finished steps stored_until stored_bytes endings digest".split()


def etcdctl(cluster, *arguments, given=None):
    member = cluster.folder / "etcd/0"
    address = tomllib.loads(cluster.file.read_text())["etcd"][0]["client"]
    certificate, key = member / "certificate.pem", member / "key.pem"
    line = ["etcdctl", f"--endpoints=https://{address}", "--cacert", certificate, "--cert", certificate, "--key", key]
    return subprocess.run([*line, *arguments], input=given, capture_output=True, check=True).stdout


def told(cluster):
    """What a client learns of each job."""
    return {
        job["id"]: {key: job[key] for key in STATUS_KEYS} | {"csv": cluster.read(job["id"])}
        for job in cluster.status()["jobs"]
    }


def make(archive):
    with tempfile.TemporaryDirectory(prefix="golden-") as name:
        folder = Path(name)
        winds = wind_files.globe_winds()
        winds.values["u"][:, :, 9, ::5] = float("nan")
        wind_files.write(folder / "winds.nc", winds, zlib=True)
        tuning = {"leg_steps": 50, "shard_size": 8}
        jobs = [
            wind_files.write_job(folder, winds, start_h=8, end_h=0),
            write_drifters(folder, particles={"count": 12}, field={"members": 2}, tuning=tuning),
        ]
        cluster = Cluster(folder / "cluster").up(2, 1)
        try:
            ids = [cluster.trace(job) for job in (*jobs, jobs[0])]
            cluster("delete", ids[-1])
            entries = json.loads(etcdctl(cluster, "get", "--prefix", "", "-w", "json"))["kvs"]
            contents = {"told": told(cluster), "etcd": entries}
        finally:
            cluster.down()
        (folder / "contents.json").write_text(json.dumps(contents))
        with tarfile.open(archive, "w:xz") as tar:
            tar.add(folder / "contents.json", "contents.json")
            for node in range(2):
                tar.add(cluster.node_folder(node) / "data", str(node))


def restore(archive, cluster, scratch):
    """Makes a running cluster of two nodes into the one that was kept. Returns what its clients were told."""
    subprocess.run(["tar", "--no-same-owner", "-xf", archive, "-C", scratch], check=True)
    contents = json.loads((scratch / "contents.json").read_text())
    for entry in contents["etcd"]:
        key, value = (base64.b64decode(entry[part]) for part in ("key", "value"))
        if not key.startswith((b"lead/", b"join/", b"roster")):  # those name the old addresses
            etcdctl(cluster, "put", key, given=value)
    cluster.down()
    for node in range(2):
        shutil.rmtree(cluster.node_folder(node) / "data")
        shutil.move(scratch / str(node), cluster.node_folder(node) / "data")
    cluster.up()
    return contents["told"]


if __name__ == "__main__":
    ARCHIVES.mkdir(exist_ok=True)
    make(ARCHIVES / f"{tidewright('--version').stdout.strip()}.tar.xz")
