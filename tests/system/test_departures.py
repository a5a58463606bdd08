"""What an operator sees and does as machines come and go: health, `drain`, `forget`, and a partial export."""

import os
import shutil
import signal
import subprocess
import threading

import numpy as np
import pytest
import xarray as xr
from harness import BINARY, Cluster, command_line, tidewright, tracks, until, write_job
from ports import free_ports

JOB = """
field = {source = "netcdf", files = ["wind.nc"], wind = ["u", "v"]}
time = {runtime = "12h", step = "10min", record_every = "1h"}
particles.count = 1200
physics.name = "rk4"
tuning = {shard_size = 100, leg_steps = 18}
"""


@pytest.fixture
def add_nodes(tmp_path):
    """`add_nodes(cluster, count, *options)` gives their processes and data folders, by address.

    With `ports`, they listen on those, and have the folders of any earlier nodes there.
    """
    started = []

    def add(cluster, count, *options, ports=None):
        nodes = {}
        for port in ports or free_ports(count):
            address, data = f"127.0.0.1:{port}", tmp_path / f"data{port}"
            line = [BINARY, "node", "--cluster", cluster.file, "--data", data, "--listen", address, "--threads", "1"]
            started.append(subprocess.Popen([*line, *options], stderr=subprocess.DEVNULL))
            nodes[address] = started[-1], data
        until(lambda: cluster("status", expect=None).returncode == 0, "some node answers")
        until(lambda: nodes.keys() <= {n["address"] for n in cluster.status()["nodes"] if n["ready"]}, "they are ready")
        return nodes

    yield add
    for process in started:
        process.kill()
        process.wait()


def destroy(cluster, nodes):
    for process, data in nodes.values():
        process.kill()
        process.wait()
        shutil.rmtree(data)
    until(lambda: not any(n["ready"] and n["address"] in nodes for n in cluster.status()["nodes"]), "they are absent")


def metrics(cluster):
    lines = cluster("status", "--prometheus").stdout.splitlines()
    pairs = (line.removeprefix("tidewright_").split() for line in lines if not line.startswith("#"))
    return {name: float(value) for name, value in pairs}


def write_wind(path):
    axes = {
        "time": ("time", [0.0, 6, 12], {"units": "hours since 2020-01-01"}),
        "lat": ("lat", np.linspace(-60, 60, 13), {"units": "degrees_north"}),
        "lon": ("lon", np.arange(36) * 10.0, {"units": "degrees_east"}),
    }
    parts = {
        part: (list(axes), np.full((3, 13, 36), speed), {"units": "m/s"}) for part, speed in (("u", 9.0), ("v", 0.0))
    }
    xr.Dataset(parts, axes).to_netcdf(path)


def test_a_loss_beyond_repair_is_counted_and_what_survives_is_exported(start_cluster, tmp_path):
    def export(name, *options):
        told = cluster("export", job, "-o", tmp_path / name, "--partial", *options).stderr
        return xr.load_dataset(tmp_path / name, decode_times=False), told

    write_wind(tmp_path / "wind.nc")
    (tmp_path / "job.toml").write_text(JOB)
    cluster = start_cluster(6)
    job = cluster.trace(tmp_path / "job.toml")
    whole, told = export("whole.nc")
    assert (whole.tidewright_complete, told) == (1, "")
    until(lambda: metrics(cluster)["cluster_healthy"], "all is well")

    (tmp_path / "wind.nc").rename(tmp_path / "away.nc")
    for node in (0, 1, 3, 4):  # enough to take some chunk's spare copy too
        os.kill(cluster.pid(node), signal.SIGKILL)
    status = until(lambda: "cannot be read" in (now := cluster.status(job))["reason"] and now, "the repair fails")
    figures = metrics(cluster)
    assert figures["cluster_healthy"] == 0
    assert f"chunks have no living copy (job {job})" in cluster("status").stdout

    rest, told = export("rest.nc")
    cut = rest.status.values == 0
    assert 0 < cut.sum() < 1200
    assert rest.tidewright_complete == 0
    assert f"{cut.sum()} of 1200 trajectories" in told and told.startswith("tidewright: warning: ")
    assert "warning: results are lost, so --where" in export("where.nc", "--where", "True")[1]
    assert figures["cluster_chunks_missing"] == status["chunks_missing"] == cut.sum() // 100 * 4
    np.testing.assert_array_equal(rest.lon[~cut], whole.lon[~cut])
    np.testing.assert_array_equal(rest.lon, whole.lon.where(rest.lon.notnull()))
    first = int(np.argmin(cut))
    assert export("some.nc", "--ids", f"{first}:{first + 100}")[0].tidewright_complete == 1
    selected = export("lon.nc", "--variables", "lon")[0]
    assert selected.tidewright_complete == 0 and selected.equals(rest[list(selected.variables)])
    scanned = cluster("scan", job, "True", "--partial")
    assert "only prefixes" in scanned.stderr and list(tracks(scanned.stdout)) == list(np.flatnonzero(~cut))

    (tmp_path / "away.nc").rename(tmp_path / "wind.nc")
    figures = until(lambda: (now := metrics(cluster))["cluster_healthy"] and now, "it is repaired")
    assert figures["cluster_chunks_missing"] == figures["cluster_chunks_under_replicated"] == 0


def test_a_partial_export_waits_for_a_repair_that_is_hindered_for_a_moment(start_cluster, tmp_path):
    write_wind(tmp_path / "wind.nc")
    (tmp_path / "job.toml").write_text(JOB)
    cluster = start_cluster(6)
    job = cluster.trace(tmp_path / "job.toml")
    (tmp_path / "wind.nc").rename(tmp_path / "away.nc")
    for node in (0, 1, 3, 4):
        os.kill(cluster.pid(node), signal.SIGKILL)
    until(lambda: "cannot be read" in cluster.status(job)["reason"], "the repair fails")

    threading.Timer(4, (tmp_path / "away.nc").rename, [tmp_path / "wind.nc"]).start()
    assert cluster("export", job, "-o", tmp_path / "all.nc", "--partial").stderr == ""
    assert xr.load_dataset(tmp_path / "all.nc").tidewright_complete == 1


def test_single_copies_and_a_lacking_member_of_etcd_are_unhealthy(start_cluster, tmp_path):
    cluster = start_cluster(2)
    cluster.trace(write_job(tmp_path, tuning={"shard_size": 250, "leg_steps": 100}))
    os.kill(cluster.etcd_pids()[0], signal.SIGKILL)
    figures = until(lambda: (now := metrics(cluster)).get("cluster_etcd_members_lacking") == 1 and now, "it is missed")
    assert figures["cluster_healthy"] == 0
    cluster.up()
    until(lambda: cluster.status()["healthy"], "it is back")

    os.kill(cluster.pid(1), signal.SIGKILL)
    assert not until(lambda: (now := cluster.status())["chunks_under_replicated"] == 8 and now, "they count")["healthy"]


def test_replaced_machines_leave_no_skew(start_cluster, add_nodes, tmp_path):
    cluster = start_cluster(2)
    nodes = add_nodes(cluster, 8)
    for _ in range(2):
        old, nodes = nodes, add_nodes(cluster, 8)
        destroy(cluster, old)
    job = cluster.trace(write_job(tmp_path, particles={"count": 4000}, tuning={"shard_size": 100}))
    folders = [cluster.node_folder(node) / "data" for node in (0, 1)] + [data for _, data in nodes.values()]
    held = [sum(file.stat().st_size for file in data.glob(f"{job}-*.chunks")) for data in folders]
    assert max(held) < 2 * np.mean(held), held

    assert len(cluster("forget", "--absent").stdout.splitlines()) == 16
    assert len(cluster.status()["nodes"]) == 10


def test_tiles_of_files_follow_replaced_and_forgotten_machines(start_cluster, add_nodes, tmp_path):
    write_wind(tmp_path / "wind.nc")
    (job := tmp_path / "job.toml").write_text(
        JOB.replace('"10min"', '"2s"').replace("= 18", "= 900, brick = [4, 4, 1]")
    )
    cluster = start_cluster(2)
    digest = cluster.status(cluster.trace(job))["digest"]
    destroy(cluster, add_nodes(cluster, 6))
    leaving, _ = add_nodes(cluster, 2), add_nodes(cluster, 2)
    assert cluster.status(cluster.trace(job))["digest"] == digest

    running = cluster.submit(job)
    destroy(cluster, leaving)
    cluster("forget", "--absent")
    assert cluster.wait(running)["digest"] == digest


def test_a_zone_is_drained_and_mistakes_are_refused(start_cluster, add_nodes, tmp_path):
    def draining():
        return {node["address"] for node in cluster.status()["nodes"] if node["draining"]}

    cluster, job_file = start_cluster(2), write_job(tmp_path)
    assert "3 copies" in cluster("submit", job_file, "--set", "copies=3", expect=1).stderr
    assert "copies" in cluster("submit", job_file, "--set", "copies=1", expect=2).stderr
    nodes = add_nodes(cluster, 2, "--zone", "attic")
    job, precious = cluster.trace(job_file), cluster.trace(job_file, "--set", "copies=3")

    for mistake in ([], ["9"], ["--zone", "cellar"], ["--zone", ""]):
        cluster("drain", *mistake, expect=2)
    assert "1 would stay" in cluster("drain", 0, 1, 2, expect=1).stderr
    assert precious in cluster("drain", "--zone", "attic", expect=1).stderr
    cluster("share", "-o", tmp_path / "reader.toml")
    assert "can only read" in tidewright("drain", 3, "--cluster", tmp_path / "reader.toml", expect=2).stderr
    assert not draining()

    cluster("drain", 0)
    cluster("drain", 0, "--undo")
    cluster("delete", precious)
    assert cluster("drain", "--zone", "attic").stdout.count("is safe to stop") == 2
    assert draining() == nodes.keys()
    destroy(cluster, nodes)
    assert cluster.status(job)["state"] == "done"
    cluster("verify", job)


def test_a_zone_that_is_not_back_after_a_stop_of_all_is_unhealthy(add_nodes, tmp_path):
    cluster, ports = Cluster(tmp_path), free_ports(3)
    cluster("init", "--etcd", f"127.0.0.1:{ports[0]}")
    nodes = add_nodes(cluster, 2, "--zone", "attic", ports=ports[:2])
    nodes |= add_nodes(cluster, 1, "--zone", "cellar", ports=ports[2:])
    cluster.begin()
    for process, _ in nodes.values():
        process.terminate()
        process.wait()

    add_nodes(cluster, 2, "--zone", "attic", ports=ports[:2])
    status = until(lambda: not (now := cluster.status())["trouble"] and now, "jobs can run")
    assert not status["healthy"]
    assert "only one zone is alive" in status["warnings"][0]
    cluster("forget", "--absent")
    until(lambda: cluster.status()["healthy"], "no other zone is expected")


def test_a_member_of_etcd_is_not_safe_to_stop_just_after_another_hangs(add_nodes, tmp_path):
    cluster, ports = Cluster(tmp_path), free_ports(3)
    addresses = [f"127.0.0.1:{port}" for port in ports]
    cluster("init", "--etcd", ",".join(addresses))
    nodes = add_nodes(cluster, 3, ports=ports)
    cluster.begin()
    until(lambda: cluster("drain", addresses[0], expect=None).returncode == 0, "the other two members answer")

    node = nodes[addresses[2]][0].pid
    children = subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(node)], text=True).split()
    (member,) = (int(pid) for pid in children if b"--data-dir" in command_line(pid))
    os.kill(member, signal.SIGSTOP)
    assert "no quorum" in cluster("drain", addresses[0], expect=1).stderr


def test_drain_counts_the_sound_members_just_after_etcds_leader_hangs(add_nodes, tmp_path):
    cluster, ports = Cluster(tmp_path), free_ports(3)
    leaver, *others = addresses = [f"127.0.0.1:{port}" for port in ports]
    cluster("init", "--etcd", ",".join(addresses))
    nodes = add_nodes(cluster, 3, ports=ports)
    cluster.begin()
    for address in others:  # a drain leaves the lead with one of them
        until(lambda: cluster("drain", leaver, expect=None).returncode == 0, "the other two members answer")
        until(lambda: "etcd lacks" not in str(cluster.status()["warnings"]), "the coordinator knows it")
        children = subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(nodes[address][0].pid)], text=True)
        (member,) = (int(pid) for pid in children.split() if b"--data-dir" in command_line(pid))
        os.kill(member, signal.SIGSTOP)
        try:
            assert "would have 1 of its 3 members" in cluster("drain", leaver, expect=1).stderr
        finally:
            os.kill(member, signal.SIGCONT)
