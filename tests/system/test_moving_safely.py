"""`move` looks before it acts, drains outlive it, and a back-up and its cluster cannot harm each other."""

import errno
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
import wind_files
from harness import BINARY, ROOT, Cluster, GatedJob, command_line, tidewright, until, write_job
from other_formats import exact_winds
from ports import free_ports


class Nodes(Cluster):
    """The first runs etcd. Their data folders lie together."""

    is_new = False

    def __init__(self, folder, count):
        super().__init__(folder)
        self.root = folder / "data"
        self.addresses = [f"127.0.0.1:{port}" for port in free_ports(count)]
        self.running = {}

    def init(self):
        self.root.mkdir(parents=True)
        self("init", "--etcd", self.addresses[0])
        self.is_new = True
        return self

    def move(self, *options, etcd=0, expect=0):
        self.is_new &= "--data" not in options  # that lists the folders
        return self("move", "--etcd", self.addresses[etcd], "--nodes", len(self.addresses), *options, expect=expect)

    def deal(self, *options, expect=0):
        return self.move("--data", self.root, *options, expect=expect)

    def line(self, node, name=None):
        return ["node", "--data", self.root / (name or str(node)), "--listen", self.addresses[node], "--threads", "1"]

    def start(self, *nodes):
        for node in nodes or range(len(self.addresses)):
            self.running[node] = subprocess.Popen([BINARY, *self.line(node), "--cluster", self.file])

        def ready():
            return self("status", "--json", expect=None).stdout.replace(" ", "").count('"ready":true')

        until(lambda: ready() == len(self.running), "the nodes are ready")
        if self.is_new:
            self.begin().is_new = False
        return self

    def kill(self, *nodes):
        for process in [self.running.pop(node) for node in nodes or list(self.running)]:
            process.kill()
            process.wait()

    def draining(self):
        return {self.addresses.index(node["address"]) for node in self.status()["nodes"] if node["draining"]}


@pytest.fixture
def nodes(tmp_path):
    made = []

    def make(count=2, name="cluster"):
        made.append(Nodes(tmp_path / name, count))
        return made[-1]

    yield make
    for cluster in made:
        cluster.kill()
    shutil.rmtree(tmp_path)


def data_folder(path, disk):
    path.mkdir(parents=True)
    (path / f"{disk:016x}.v1.disk").write_text("\n")
    (path / f"{disk:016x}-00000001.chunks").write_text("results")


def refusal(cluster, *options):
    def contents():
        return {path: path.is_file() and path.read_bytes() for path in cluster.folder.rglob("*")}

    before = contents()
    told = cluster.deal(*options, expect=2).stderr
    assert contents() == before
    return told


def test_a_backup_of_hard_links_and_its_cluster_keep_their_deletions_apart(tmp_path, nodes):
    live, backup = nodes().init().start(), nodes(name="backup")
    earlier, ours, theirs = (live.trace(write_job(tmp_path)) for _ in range(3))
    live("delete", earlier)
    for copy in (backup.folder, tmp_path / "unopened"):
        shutil.copytree(live.folder, copy, ignore=shutil.ignore_patterns("etcd", f"{earlier}*"), copy_function=os.link)
    backup.deal("--backup")
    backup.start().wait(ours)
    backup("delete", ours)
    live("delete", theirs)
    for folder, deleted in ((live.folder, {theirs}), (backup.folder, {ours}), (tmp_path / "unopened", set())):
        noted = {line[:16] for file in folder.glob("data/*/deleted.jobs") for line in file.read_text().split()}
        assert noted == {earlier} | deleted
    live("verify", ours)
    backup("verify", theirs)


def test_an_opened_backup_hears_nothing_that_its_cluster_writes_in_place(tmp_path, nodes):
    live, backup = nodes().init().start(), nodes(name="backup")
    earlier, job = (live.trace(write_job(tmp_path)) for _ in range(2))
    records = live.read(job)
    live("delete", earlier)
    until(lambda: sum(earlier in file.read_text() for file in live.root.glob("*/deleted.jobs")) == 2, "both note it")
    for copy in (backup.folder, tmp_path / "older"):
        shutil.copytree(live.folder, copy, ignore=shutil.ignore_patterns("etcd", f"{earlier}*"), copy_function=os.link)
    backup.deal("--backup")
    assert {file.stat().st_nlink for file in backup.root.glob("*/*.job")} == {1}
    live("delete", job)
    for notes in live.root.glob("*/deleted.jobs"):  # in place, as 0.11.0 does
        (tmp_path / "older" / notes.relative_to(live.folder)).write_bytes(notes.read_bytes())
    backup.start().wait(job)
    assert backup.read(job) == records


def test_no_folder_goes_between_a_cluster_and_its_opened_backup(tmp_path, nodes):
    live, backup = nodes().init().start(), nodes(name="backup")
    job = live.trace(write_job(tmp_path))
    records = live.read(job)
    shutil.copytree(live.folder, backup.folder, ignore=shutil.ignore_patterns("etcd"))
    live("delete", job)
    live.kill()
    backup.deal("--backup")
    files_only = shutil.ignore_patterns("etcd", "generation-*")
    for cluster in (live, backup):
        shutil.copytree(cluster.root / "1", tmp_path / f"of-{cluster.folder.name}", ignore=files_only)
    stray = tmp_path / f"of-{live.folder.name}"

    def refusal(cluster, folder):
        return cluster(*cluster.line(1, folder), expect=2, timeout_s=30).stderr

    assert "was not in the back-up" in refusal(backup, stray)
    assert "belongs to another cluster" in refusal(live, tmp_path / "of-backup")
    backup.move()
    assert "was not in the back-up" in refusal(backup, stray)
    shutil.rmtree(backup.root / "1")
    stray.rename(backup.root / "1")
    assert "was not in the back-up" in backup.deal(expect=2).stderr

    shutil.rmtree(backup.root / "1")
    (tmp_path / "of-backup").rename(backup.root / "1")  # a copy of its own folder is welcome
    backup.start().wait(job)
    assert backup.read(job) == records


def test_nor_does_one_by_a_move_from_the_file_before_the_opening(tmp_path, nodes):
    live, backup = nodes().init().start(), nodes(name="backup")
    live.trace(write_job(tmp_path))
    live.kill()
    shutil.copytree(live.folder, backup.folder, ignore=shutil.ignore_patterns("etcd"))
    backup.deal("--backup")
    backup.file = backup.file.with_suffix(".toml.before")
    (backup.root / "1").rename(tmp_path / "own")
    (live.root / "1").rename(backup.root / "1")
    assert "was not in the back-up" in backup.deal(expect=2).stderr
    shutil.rmtree(backup.root / "1")
    (tmp_path / "own").rename(backup.root / "1")
    backup.deal()


def test_an_opened_backup_takes_the_folder_that_its_last_move_could_not_empty(tmp_path, nodes):
    live, backup = nodes(3).init().start(), nodes(3, name="backup")
    job = live.trace(write_job(tmp_path))
    until(lambda: all(any((live.root / name).glob(f"{job}*.job")) for name in "012"), "every node has the deed")
    live.kill()
    shutil.copytree(live.folder, backup.folder, ignore=shutil.ignore_patterns("etcd"))
    backup.deal("--backup")
    backup.addresses.pop()
    kept = [backup.root / "2.emptied" / path.name for path in (backup.root / "2").glob(f"{job}*.job")]
    unreadable = ["strace", "-o", "/dev/null", *(f"-P{path}" for path in kept), "-e", "inject=read,pread64:error=EIO"]
    move = ["move", "--cluster", backup.file, "--data", backup.root, "--etcd", backup.addresses[0], "--nodes", "2"]
    subprocess.run([*unreadable, BINARY, *move], check=True)
    assert any(path.exists() for path in kept)
    backup.deal()
    backup.start().wait(job)


def test_a_backup_of_hard_links_does_not_share_its_clusters_locks(tmp_path, nodes, monkeypatch):
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", tmp_path / "nfs.so", ROOT / "tests/system/nfs.c"], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "nfs.so"))
    live, backup = nodes().init().start(), nodes(name="backup")
    job = live.trace(write_job(tmp_path))
    shutil.copytree(live.folder, backup.folder, ignore=shutil.ignore_patterns("etcd"), copy_function=os.link)
    assert (backup.root / "0/lock").exists()
    backup.deal("--backup")
    backup.start().wait(job)
    assert backup.read(job) == live.read(job)


def test_a_lock_that_fails_is_not_taken_for_one_that_is_free(tmp_path, nodes):
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", tmp_path / "nfs.so", ROOT / "tests/system/nfs.c"], check=True)
    cluster = nodes().init()
    (cluster.root / "0").mkdir()
    line = ["move", "--etcd", cluster.addresses[0], "--nodes", 2, "--data", cluster.root]
    on_nfs = {"LD_PRELOAD": str(tmp_path / "nfs.so")}
    assert "cannot lock" in cluster(*line, env=on_nfs | {"NFS_LOCK_ERROR": str(errno.EIO)}, expect=1).stderr
    cluster(*line, env=on_nfs | {"NFS_LOCK_ERROR": str(errno.ENOSYS)})  # a file system without locks


@pytest.mark.parametrize("host", ["0.0.0.0", "[::]", "[0::0]"])
def test_a_cluster_is_not_given_an_address_that_no_node_can_have(tmp_path, nodes, host):
    cluster = nodes().init()
    assert "name or address" in cluster("move", "--etcd", f"{host}:7400", "--nodes", 2, expect=2).stderr
    tidewright("init", "--cluster", tmp_path / "new.toml", "--etcd", f"{host}:7400", expect=2)
    assert not (tmp_path / "new.toml").exists()


def test_a_move_from_the_file_before_the_last_gives_one_that_nodes_take(tmp_path, nodes):
    cluster = nodes().init()
    cluster.move()
    job = cluster.start().trace(write_job(tmp_path))
    cluster.file = cluster.file.with_suffix(".toml.before")
    assert "is running" in cluster.move(expect=1).stderr
    cluster.kill()
    cluster.move()
    cluster.start().wait(job)


def test_a_move_heeds_the_file_before_if_that_has_been_moved_since(tmp_path, nodes):
    cluster = nodes().init()
    cluster.move()
    first, before = cluster.file, cluster.file.with_suffix(".toml.before")
    cluster.file = before
    cluster.move()
    job = cluster.start().trace(write_job(tmp_path))
    cluster.file = first
    assert "is running" in cluster.move(expect=1).stderr
    cluster.kill()
    cluster.move()
    cluster.start().wait(job)


def test_a_backup_that_is_opened_with_the_file_before_is_not_its_clusters_successor(tmp_path, nodes):
    live, backup = nodes().init().start(), nodes(name="backup")
    job = live.trace(write_job(tmp_path))
    live.kill()
    shutil.copytree(live.root, backup.root, ignore=shutil.ignore_patterns("etcd"))
    live.deal()
    backup.file = live.file.with_suffix(".toml.before")
    backup.deal("--backup")
    backup.start()
    keys = backup.file.read_text()
    live.deal()
    assert backup.file.read_text() == keys
    backup.wait(job)
    live.start().wait(job)


def test_nor_does_a_move_without_data_take_such_a_backups_opening(tmp_path, nodes):
    live, backup = nodes().init().start(), nodes(name="backup")
    records = live.read(job := live.trace(write_job(tmp_path)))
    live.kill()
    shutil.copytree(live.root, backup.root, ignore=shutil.ignore_patterns("etcd"))
    live.move()
    backup.file = live.file.with_suffix(".toml.before")
    backup.deal("--backup")
    live.move()
    live.start().wait(job)
    assert live.read(job) == records


def test_etcds_record_proves_no_job_unfinished_while_nodes_are_awaited(tmp_path, nodes):
    cluster, gated = nodes(3).init().start(), GatedJob(tmp_path)
    job, etcd = gated.start(cluster), cluster.root / "0/etcd"

    def stop():
        member = Path("/proc", (etcd / "pid").read_text().strip(), "cwd")
        cluster.kill()
        until(lambda: not member.exists(), "etcd has ended")

    stop()
    shutil.copytree(etcd, tmp_path / "running")
    gated.let_through()
    cluster.start().wait(job)
    stop()
    shutil.rmtree(etcd)
    shutil.copytree(tmp_path / "running", etcd)  # a new etcd would have no record while it waits
    cluster.start(0, 1)
    assert "cannot tell what became of any job" in cluster("read", job, expect=1).stderr

    def coordinator():
        status = json.loads(cluster("status", "--json", expect=None).stdout or "{}")
        if status.get("coordinator") is not None and sum(node["ready"] for node in status["nodes"]) == 2:
            return cluster.running[cluster.addresses.index(status["nodes"][status["coordinator"]]["address"])]

    for _ in range(4):  # a successor may answer before the client turns to etcd
        time.sleep(3)
        paused = until(coordinator, "a node leads")
        paused.send_signal(signal.SIGSTOP)
        assert cluster("read", job, expect=1).stdout == ""
        paused.send_signal(signal.SIGCONT)


def test_a_backup_keeps_a_job_that_was_deleted_while_it_was_copied(tmp_path, nodes):
    live, backup = nodes().init().start(), nodes(name="backup")
    earlier, job = (live.trace(write_job(tmp_path)) for _ in range(2))
    records = live.read(job)
    for folder, deleted in (("0", earlier), ("1", job)):
        live("delete", deleted)
        shutil.copytree(live.root / folder, backup.root / folder, ignore=shutil.ignore_patterns("etcd", f"{deleted}*"))
    shutil.copy(live.file, backup.file)
    told = refusal(backup, "--backup")
    assert job in told and earlier not in told and "--keep" in told and "--drop" in told
    assert job in backup.deal("--backup", "--keep").stderr
    backup.start().wait(job)
    assert backup.read(job) == records
    backup("status", earlier, expect=2)


def test_a_backup_keeps_a_job_whose_holder_was_copied_and_then_away_at_its_deletion(tmp_path, nodes):
    def files(folder):
        return {path.name: path.read_bytes() for path in folder.iterdir() if path.is_file()}

    live, backup = nodes().init().start(), nodes(name="backup")
    job = live.trace(write_job(tmp_path))
    records = live.read(job)
    live.kill(1)
    shutil.copytree(live.root / "1", backup.root / "1")
    until(lambda: "absent" in live("status", "--json", expect=None).stdout, "the node is missed")
    live("delete", job)
    shutil.copytree(live.root / "0", backup.root / "0", ignore=shutil.ignore_patterns("etcd", f"{job}*"))
    shutil.copy(live.file, backup.file)
    # So a back-up that began after the deletion, as in the next test, cannot be told from this one.
    assert files(live.root / "1") == files(backup.root / "1")
    assert job in backup.deal("--backup", "--keep").stderr
    backup.start().wait(job)
    assert backup.read(job) == records


def test_a_backup_does_not_revive_a_job_from_a_node_that_was_away_at_its_deletion(tmp_path, nodes):
    live, backup = nodes().init().start(), nodes(name="backup")
    job = live.trace(write_job(tmp_path))
    live.kill(1)
    until(lambda: "absent" in live("status", "--json", expect=None).stdout, "the node is missed")
    live("delete", job)
    live.kill()
    shutil.copytree(live.root, backup.root, ignore=shutil.ignore_patterns("etcd"))
    for left in backup.root.glob(f"0/{job}*"):  # it may not have got to remove them
        left.unlink()
    shutil.copy(live.file, backup.file)
    assert list(backup.root.glob(f"1/{job}*.chunks"))
    assert job in refusal(backup, "--backup")
    backup.deal("--backup", "--drop")
    backup.start()("status", job, expect=2)


def test_a_deletion_outlives_a_move_though_the_only_node_that_noted_it_does_not_come(tmp_path, nodes):
    cluster = nodes(3).init().start(0, 1)
    deleted, kept = (cluster.trace(write_job(tmp_path)) for _ in range(2))
    cluster.kill(1)
    cluster("delete", deleted)
    cluster.kill()
    cluster.move(etcd=1)
    assert cluster.start(1, 2).status()["jobs"] == []
    assert "cannot tell" in cluster("status", deleted, expect=1).stderr
    cluster.start(0).wait(kept)
    cluster("status", deleted, expect=2)
    until(lambda: not list(cluster.root.glob(f"*/{deleted}*")), "its files are erased")


def test_a_move_erases_no_deleted_job_from_folders_that_were_put_back(tmp_path, nodes):
    cluster = nodes().init().start()
    job = cluster.trace(write_job(tmp_path))
    records = cluster.read(job)
    shutil.copytree(cluster.root, tmp_path / "copy", ignore=shutil.ignore_patterns("etcd"))
    cluster("delete", job)
    cluster.kill()
    shutil.rmtree(cluster.root)
    (tmp_path / "copy").rename(cluster.root)
    cluster.move()
    cluster.start().wait(job)
    assert cluster.read(job) == records


@pytest.mark.parametrize("copied_last", ["nodes/1", "etcd"])
def test_a_backup_of_ups_folder_keeps_a_job_that_was_deleted_while_it_was_copied(start_cluster, tmp_path, copied_last):
    live, backup = start_cluster(2), Cluster(tmp_path / "backup")
    job = live.trace(write_job(tmp_path))
    records = live.read(job)
    assert "is up" in tidewright("up", "--dir", live.folder, "--backup", expect=2).stderr
    shutil.copytree(live.folder, backup.folder)
    live("delete", job)
    live.down()
    shutil.rmtree(backup.folder / copied_last)
    shutil.copytree(live.folder / copied_last, backup.folder / copied_last)
    try:
        if copied_last != "etcd":
            assert job in tidewright("up", "--dir", backup.folder, "--backup", expect=2).stderr
        tidewright("up", "--dir", backup.folder, "--backup", "--keep")
        backup.wait(job)
        assert backup.read(job) == records
    finally:
        backup.down()
        shutil.rmtree(backup.folder)


def test_a_backup_is_not_opened_without_its_folders(nodes):
    backup = nodes().init()
    before = backup.file.read_bytes()
    assert "--backup needs --data" in backup.move("--backup", expect=2).stderr
    assert backup.file.read_bytes() == before


def test_a_move_does_without_a_paper_that_it_cannot_read_unless_it_is_the_only_one(tmp_path, nodes):
    def spoil(file):
        file.unlink()
        file.symlink_to("/proc/self/mem")

    cluster = nodes().init().start()
    earlier, job = (cluster.trace(write_job(tmp_path)) for _ in range(2))
    records = cluster.read(job)
    cluster("delete", earlier)
    until(lambda: sum(earlier in file.read_text() for file in cluster.root.glob("*/deleted.jobs")) == 2, "both note it")
    cluster.kill()
    (cluster.root / "1").rename(cluster.root / "b")
    deed = (kept := cluster.root / f"0/{job}.job").read_bytes()
    for name in (f"0/{job}.job", f"b/{job}.job", "b/deleted.jobs"):
        spoil(cluster.root / name)
    assert "no other folder has a copy" in cluster.deal(expect=1).stderr
    assert sorted(os.listdir(cluster.root)) == ["0", "b"]
    kept.unlink()
    kept.write_bytes(deed)
    cluster.deal()
    assert (cluster.root / f"b.emptied/{job}.job").is_symlink()
    cluster.start().wait(job)
    assert cluster.read(job) == records


@pytest.mark.parametrize("name", ["0/{job}.job", "2/deleted.jobs"])
def test_a_backup_is_not_opened_while_a_paper_that_decides_a_deletion_cannot_be_read(tmp_path, nodes, name):
    live, backup = nodes(3).init().start(), nodes(3, name="backup")
    job = live.trace(write_job(tmp_path), "--set", "copies=3")
    shutil.copytree(live.root / "0", backup.root / "0", ignore=shutil.ignore_patterns("etcd"))
    live("delete", job)
    until(lambda: sum(job in file.read_text() for file in live.root.glob("*/deleted.jobs")) == 3, "all note it")
    live.kill()
    for folder in "12":
        shutil.copytree(live.root / folder, backup.root / folder, ignore=shutil.ignore_patterns("etcd", f"{job}*"))
    shutil.copy(live.file, backup.file)
    spoiled = backup.root / name.format(job=job)
    spoiled.rename(tmp_path / "sound")
    spoiled.symlink_to("/proc/self/mem")
    before = sorted(backup.root.rglob("*"))
    assert str(spoiled) in backup.deal("--backup", expect=1).stderr
    assert sorted(backup.root.rglob("*")) == before
    (tmp_path / "sound").replace(spoiled)
    assert job in backup.deal("--backup", "--keep").stderr


def test_an_error_that_may_pass_in_finding_the_data_folder_is_not_bad_input(tmp_path, nodes):
    cluster = nodes().init()
    (cluster.root / "0").mkdir()
    fault = ["strace", "-o", tmp_path / "trace", "-P", cluster.root / "0", "-e", "inject=readlink:error=ESTALE"]
    ended = subprocess.run(
        [*fault, BINARY, *cluster.line(0), "--cluster", cluster.file],
        capture_output=True,
        text=True,
        timeout=60,
        check=False,
    )
    assert (ended.returncode, "Stale file handle" in ended.stderr) == (1, True), ended.stderr


def test_a_drain_outlives_a_move_and_so_does_its_undoing(tmp_path, nodes):
    cluster = nodes(4).init().start()
    cluster("drain", *cluster.addresses[2:])
    cluster.kill(1)  # it misses the undoing
    cluster("drain", "--undo", cluster.addresses[2])
    job = cluster.trace(write_job(tmp_path))
    cluster.kill()
    shutil.rmtree(cluster.root / "3")
    cluster.move()
    cluster.start()("forget", "--absent")
    cluster.wait(job)
    until(lambda: cluster.draining() == {3}, "only the last node drains", timeout_s=60)


def test_a_backup_among_the_data_folders_is_refused(nodes):
    cluster = nodes().init()
    for name, disk in (("a", 1), ("b", 3), ("a.bak", 1)):
        data_folder(cluster.root / name, disk)
    assert "copies of one data folder" in refusal(cluster)
    (cluster.root / "a.bak").rename(cluster.folder / "a.bak")
    cluster.deal()
    (cluster.folder / "a.bak").rename(cluster.root / "a.bak")
    assert "seems to be a back-up" in refusal(cluster)
    (cluster.root / "a.bak").rename(cluster.root / "7")
    cluster.deal()
    assert len(list(cluster.root.glob("[01]/*.chunks"))) == 3


def test_a_move_that_finds_no_data_folder_is_refused(nodes):
    cluster = nodes().init()
    assert "has no data folder" in refusal(cluster)
    data_folder(cluster.root / "0/tidewright", 1)
    assert "0/tidewright lies too deep" in refusal(cluster, "--backup")


@pytest.mark.parametrize("how", ["-t tmpfs -o mode=700 disk", "--bind a"])
def test_a_mount_point_is_refused_before_any_folder_is_marked(nodes, how):
    cluster = nodes().init()
    data_folder(cluster.root / "a", 1)
    inside = ["unshare", "--map-root-user", "--mount", "sh", "-c"]
    if subprocess.run([*inside, f"mount {how} a"], cwd=cluster.root, check=False).returncode != 0:
        pytest.skip("this user cannot mount")
    move = f"{BINARY} move --cluster {cluster.file} --etcd {cluster.addresses[0]} --nodes 2 --data ."
    script = f"mount {how} a && touch a/{1:016x}.v1.disk && {move}"
    done = subprocess.run([*inside, script], cwd=cluster.root, capture_output=True, text=True, check=False)
    assert (done.returncode, os.listdir(cluster.root)) == (2, ["a"])
    assert "another mount" in done.stderr


def test_a_node_with_the_old_file_ends_whatever_became_of_its_folder(nodes):
    cluster = nodes().init()
    data_folder(cluster.root / "a", 1)
    cluster.deal()
    cluster.start(0)
    for name in ("a", "0"):
        old = tidewright(*cluster.line(1, name), "--cluster", f"{cluster.file}.before", expect=2, timeout_s=30)
        assert "has moved" in old.stderr
    assert not (cluster.root / "a").exists()


def test_a_move_is_refused_while_a_node_without_etcd_runs(nodes):
    cluster = nodes().init().start()
    cluster.kill(0)
    assert "is running" in cluster.move(etcd=1, expect=1).stderr


def test_verify_sees_a_sound_file_that_is_put_back_over_a_damaged_one(tmp_path, nodes):
    cluster = nodes().init().start()
    wind_files.write(tmp_path / "w.nc", exact_winds())
    job = cluster.trace(wind_files.write_job(tmp_path, exact_winds()))
    (tmp_path / "w.nc").unlink()
    cluster.kill()
    sound = {file: file.read_bytes() for file in cluster.root.glob("*/*.chunks")}
    for file, content in sound.items():
        file.write_bytes(bytes(100) + content[100:])
    cluster.start()("verify", job, expect=1)
    for file, content in sound.items():
        (tmp_path / "copy").write_bytes(content)
        (tmp_path / "copy").rename(file)
    cluster("verify", job)


@pytest.mark.parametrize("mebibytes, spared", [(4096, 160), (512, 160), (256, 0)])
def test_a_node_spares_the_room_that_a_member_of_etcd_would_need(nodes, mebibytes, spared):
    cluster = nodes().init().start(0)
    (cluster.root / "1").mkdir()
    mounted = [
        "unshare",
        "--map-root-user",
        "--mount",
        "sh",
        "-c",
        f'mount -t tmpfs -o size={mebibytes}m,mode=700 disk 1 && exec "$@"',
        "sh",
    ]
    if subprocess.run([*mounted, "true"], cwd=cluster.root, check=False).returncode != 0:
        pytest.skip("this user cannot mount")
    cluster.running[1] = subprocess.Popen(
        [*mounted, BINARY, *cluster.line(1), "--cluster", cluster.file], cwd=cluster.root
    )
    node = until(lambda: [node for node in cluster.status()["nodes"][1:] if node["ready"]], "it is ready")[0]
    assert round(node["free_bytes"] / 2**20) == mebibytes - spared


def test_a_member_whose_label_and_certificate_were_emptied_is_no_stranger(tmp_path, start_cluster):
    cluster = start_cluster(2)
    job = cluster.trace(write_job(tmp_path))
    records = cluster.read(job)
    cluster.down()
    for name in ("data/member/snap/db", "data/label", "certificate.pem"):
        os.truncate(cluster.folder / "etcd/1" / name, 0)
    assert cluster.up().read(job) == records


def test_down_follows_a_link_to_a_folder_that_was_moved(tmp_path, start_cluster):
    cluster = start_cluster(2)
    pids = cluster.pids() + cluster.etcd_pids()
    (tmp_path / "link").symlink_to(cluster.folder)
    cluster.folder.rename(tmp_path / "moved")
    try:
        tidewright("down", "--dir", f"{tmp_path}/link/")
        assert not any(command_line(pid) for pid in pids)
    finally:
        shutil.rmtree(cluster.folder, ignore_errors=True)
        (tmp_path / "moved").rename(cluster.folder)


def test_an_error_that_may_pass_in_reading_the_cluster_file_is_not_bad_input(tmp_path):
    assert "Input/output error" in tidewright("status", "--cluster", "/proc/self/mem", expect=1).stderr
    tidewright("status", "--cluster", tmp_path / "absent.toml", expect=2)
