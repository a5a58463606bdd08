"""up and down; init and node; the bundle."""

import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import BINARY, ROOT, Cluster, Reference, command_line, tidewright, until, write_job
from ports import free_ports, listening


def is_running(pid):
    return bool(command_line(pid))


def all_pids(cluster):
    files = cluster.folder.glob("*/*/pid")
    return {str(file.parent.relative_to(cluster.folder)): int(file.read_text()) for file in files}


def ready_nodes(cluster):
    return sum(node["ready"] for node in cluster.status()["nodes"])


def test_up_restarts_only_what_has_stopped_and_remembers_its_settings(start_cluster):
    cluster = start_cluster(4, threads=2, field_memory="3MiB")
    before = all_pids(cluster)
    assert all_pids(cluster.up()) == before

    victims = {"nodes/0", "nodes/2", "etcd/1"}
    for victim in victims:
        os.kill(before[victim], signal.SIGKILL)
    until(lambda: not is_running(before["nodes/2"]), "the node has gone")
    shutil.rmtree(cluster.node_folder(2))
    after = all_pids(cluster.up(nodes=5))
    assert {name for name in after if after[name] != before.get(name)} == victims | {"nodes/4"}
    assert ready_nodes(cluster) == 5
    assert {node["threads"] for node in cluster.status()["nodes"]} == {2}
    assert str(3 * 2**20).encode() in b" ".join(command_line(after["nodes/2"]))


def test_down_ends_paused_processes_and_spares_one_that_was_given_an_old_pid(start_cluster):
    cluster = start_cluster(3)
    pids = all_pids(cluster)
    os.kill(pids["nodes/0"], signal.SIGKILL)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as bystander:
        (cluster.node_folder(0) / "pid").write_text(f"{bystander.pid}\n")
        os.kill(pids["nodes/1"], signal.SIGSTOP)
        os.kill(pids["etcd/0"], signal.SIGSTOP)
        cluster.down()
        assert not any(map(is_running, pids.values()))
        (cluster.node_folder(0) / "pid").write_text(f"{bystander.pid}\n")
        assert ready_nodes(cluster.up()) == 3
        assert bystander.poll() is None


def test_two_machines_do_not_share_a_data_folder(start_cluster, tmp_path):
    library = tmp_path / "nfs.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("nfs.c")], check=True)
    on_nfs = {"LD_PRELOAD": str(library)}
    cluster = start_cluster(2, env=on_nfs)
    line = [BINARY, "node", "--cluster", cluster.file, "--data", cluster.node_folder(0) / "data", "--threads", "1"]
    line += ["--listen", f"127.0.0.1:{free_ports(1)[0]}"]
    second = subprocess.Popen(line, env=os.environ | on_nfs, stderr=subprocess.PIPE, text=True)
    try:
        until(lambda: second.poll() is not None or len(cluster.status()["nodes"]) > 2, "it has ended or joined")
    finally:
        second.kill()
    assert "another machine is using" in second.communicate()[1]
    cluster.down()
    cluster.up(env=on_nfs).trace(write_job(tmp_path))


def test_clusters_started_at_once_keep_their_own_ports(tmp_path):
    def ports_of(cluster):
        return {endpoint for pid in all_pids(cluster).values() for endpoint in listening(pid)}

    clusters = [Cluster(tmp_path / str(i)) for i in range(4)]
    try:
        with ThreadPoolExecutor() as pool:
            ports = list(pool.map(lambda cluster: ports_of(cluster.up(2, 1)), clusters))
        assert len(set().union(*ports)) == 4 * (2 + 6)
        clusters[0].down()
        assert ports_of(clusters[0].up()) == ports[0]
    finally:
        for cluster in clusters:
            tidewright("down", "--dir", cluster.folder, expect=None)
        shutil.rmtree(tmp_path)


@pytest.mark.parametrize(
    "arguments, named",
    [
        (["up", "--dir", "new"], "--nodes"),
        (["up", "--dir", "new", "--nodes", "1"], "--nodes"),
        (["up", "--dir", "new", "--nodes", "2", "--field-memory", "64"], "64MiB"),
        (["up", "--dir", "new", "--cache-disk=-1"], "--cache-disk: that is more than"),
        (["up", "--dir", "new", "--cache-disk", str(2**63)], "--cache-disk: that is more than"),
        (["up", "--dir", "new", "--cache-disk", "9" * 23], "--cache-disk: that is more than"),
        (["up", "--dir", "new", "--field-memory", "9" * 23], "--field-memory: that is more than"),
        (["down", "--dir", "nowhere"], "nowhere"),
        (["init", "--cluster", "c.toml", "--etcd", "a:1,b:1"], "1, 3 or 5"),
        (["init", "--cluster", "c.toml", "--etcd", "a"], "HOST:PORT"),
        (["init", "--cluster", "c.toml", "--etcd", "a:7400,a:8400,a:9400"], "both need a:8400"),
        (["init", "--cluster", "c.toml", "--etcd", "a:10400,b:7400,a:7400"], "both need a:10400"),
        (["node", "--cluster", "missing.toml", "--data", "d", "--listen", "a:1"], "missing.toml"),
    ],
)
def test_bad_arguments(tmp_path, arguments, named):
    assert named in tidewright(*arguments, expect=2, cwd=tmp_path).stderr


class Machines(Cluster):
    """Three nodes that were each started by hand, and each run a member of etcd."""

    def __init__(self, folder):
        super().__init__(folder)
        self.addresses = [f"localhost:{port}" for port in free_ports(3)]
        self.processes = {}
        tidewright("init", "--cluster", self.file, "--etcd", ",".join(self.addresses))

    def start(self, node, *options):
        line = [BINARY, "node", "--cluster", self.file, "--data", self.node_folder(node), "--threads", "1"]
        line += ["--listen", self.addresses[node], "--host", f"machine{node}", "--log", self.folder / f"{node}.log"]
        self.processes[node] = subprocess.Popen([*line, *options])

    def kill_all(self):
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()

    def has_said(self, node, words):
        log = self.folder / f"{node}.log"
        return log.exists() and words in log.read_text()

    def accepts(self, job_file):
        return self("submit", job_file, expect=None).stdout.strip()


@pytest.fixture
def machines(tmp_path):
    made = Machines(tmp_path)
    yield made
    made.kill_all()
    print(*(log.read_text() for log in tmp_path.glob("*.log")), sep="\n")
    shutil.rmtree(tmp_path, ignore_errors=True)


def test_nodes_run_etcd_themselves_and_wait_for_each_other_unless_told_not_to(machines, tmp_path):
    job = write_job(tmp_path)
    for node in range(3):
        machines.start(node)
    machines.begin()
    job_id = until(lambda: machines.accepts(job), "a job is accepted")
    assert machines.wait(job_id)["digest"] == Reference(job).digest
    until(lambda: all(machines.has_said(node, "votes in a quorum") for node in range(3)), "all members vote")

    member = machines.node_folder(1) / "etcd/pid"
    os.kill(int(member.read_text()), signal.SIGKILL)
    until(lambda: (machines.folder / "1.log").read_text().count("votes in a quorum") == 2, "the member is back")

    machines.kill_all()
    until(lambda: not is_running(int(member.read_text())), "etcd has ended with its node")
    (machines.folder / "0.log").unlink()
    machines.start(0)
    machines.start(1)
    until(lambda: machines.has_said(0, f"waits for the node at {machines.addresses[2]}"), "the wait is explained")
    assert not machines.accepts(job)

    machines.kill_all()
    machines.start(0, "--trust-etcd-disk")
    machines.start(1, "--trust-etcd-disk")
    machines.wait(until(lambda: machines.accepts(job), "a job is accepted"))
    assert machines.read(job_id) == Reference(job).csv

    machines.processes[0].terminate()
    assert machines.processes[0].wait(60) == 0


def test_the_bundle_needs_nothing_but_glibc(tmp_path):
    if os.geteuid() != 0 or subprocess.run(["unshare", "--mount", "true"], check=False).returncode != 0:
        pytest.skip("making a bare root needs to be root")
    root = tmp_path / "root"
    subprocess.run([ROOT / "tools/bundle", BINARY.parents[1], tmp_path / "made"], check=True)
    root.mkdir()
    (tmp_path / "made").rename(root / "moved")
    for name in ("libc.so.6", "libm.so.6", "libdl.so.2", "librt.so.1", "libpthread.so.0", "libresolv.so.2"):
        (root / "lib/x86_64-linux-gnu").mkdir(parents=True, exist_ok=True)
        shutil.copy(f"/lib/x86_64-linux-gnu/{name}", root / "lib/x86_64-linux-gnu")
    for folder in ("lib64", "proc", "dev", "tmp"):
        (root / folder).mkdir()
    shutil.copy("/lib64/ld-linux-x86-64.so.2", root / "lib64")
    job = write_job(root / "tmp")

    script = f"""mount --rbind /proc proc; mount --rbind /dev dev
        exec chroot . /moved/bin/tidewright run /tmp/{job.name} --nodes 2 -o /tmp/out.nc"""
    subprocess.run(["unshare", "--mount", "sh", "-ec", script], cwd=root, check=True, timeout=300)
    assert Reference(job).digest.encode() in subprocess.check_output(["ncdump", "-h", root / "tmp/out.nc"])
    shutil.rmtree(root)
