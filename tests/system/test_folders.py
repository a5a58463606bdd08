"""Folders that another user could tamper with, or that another version wrote, are refused and left alone."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from harness import BINARY, Cluster, command_line, tidewright, until, write_job
from members import Etcd

STRANGER = 61001
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file to another user")


@pytest.fixture(scope="module")
def stopped(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("stopped") / "cluster")
    umask = os.umask(0)
    try:
        cluster.up(2, 1).down()
        cluster.up().down()  # what it made passes its own checks, whatever the umask
    finally:
        os.umask(umask)
    yield cluster.folder
    shutil.rmtree(cluster.folder)


@pytest.fixture
def folder(stopped, tmp_path):
    copy = shutil.copytree(stopped, tmp_path / "cluster", ignore=shutil.ignore_patterns("*.wal", "*.tmp"))
    yield copy
    tidewright("down", "--dir", copy)


def test_no_other_user_can_open_a_folder_to_take_its_lock(stopped):
    for locked in (stopped, *stopped.glob("nodes/*/data"), *stopped.glob("etcd/*")):
        assert locked.stat().st_mode & 0o066 == 0, locked


def test_a_folder_that_the_user_made_is_closed_too(start_cluster):
    cluster = start_cluster(2)
    cluster.down()
    locked = (cluster.folder, *cluster.folder.glob("nodes/*/data"))
    for each in locked:
        each.chmod(0o755)
    cluster.up()
    assert [each.stat().st_mode & 0o777 for each in locked] == [0o711] * 3


@contextlib.contextmanager
def locked_by_a_stranger(folder, kind):
    """As by one who opened it while it was open to all."""
    opened = os.open(folder, os.O_RDONLY)
    script = f"import fcntl; fcntl.flock({opened}, fcntl.{kind}); print(flush=True); input()"
    pipe = subprocess.PIPE
    how = {"user": STRANGER, "cwd": "/", "pass_fds": [opened], "stdin": pipe, "stdout": pipe}
    with subprocess.Popen(["/usr/bin/python3", "-I", "-c", script], **how) as stranger:
        os.close(opened)
        try:
            assert stranger.stdout.readline()
            yield
        finally:
            stranger.kill()


@needs_root
@pytest.mark.parametrize("kind", ["LOCK_EX", "LOCK_SH"])
def test_a_strangers_lock_stops_nothing_and_ours_still_holds(start_cluster, kind):
    cluster = start_cluster(2)
    cluster.down()
    data = cluster.node_folder(0) / "data"
    data.chmod(0o1777)
    second = ("node", "--cluster", cluster.file, "--data", data, "--listen", "127.0.0.1:1")
    with contextlib.ExitStack() as locks:
        for each in (data, cluster.folder, *cluster.folder.glob("etcd/*/data")):
            locks.enter_context(locked_by_a_stranger(each, kind))
        pids = cluster.up().pids()
        cluster.down()
        assert not any(map(command_line, pids))
        cluster.up()
        assert "another process is using" in tidewright(*second, expect=None).stderr
    assert "another process is using" in tidewright(*second, expect=None).stderr


@needs_root
@pytest.mark.parametrize("holder", ["own", "stranger"])
def test_a_holder_that_proc_hides_is_still_told_from_a_stranger(holder):
    """hidepid hides the user's own processes too, if they have another group."""
    hiding = ["unshare", "-m", "sh", "-c", 'mount -t proc -o hidepid=2 proc /proc && exec "$@"', "sh"]
    if subprocess.run([*hiding, "true"], capture_output=True, check=False).returncode != 0:
        pytest.skip("/proc cannot be mounted here")
    user = STRANGER if holder == "own" else STRANGER + 1
    with tempfile.TemporaryDirectory(dir="/tmp") as name:  # which that user can reach
        folder = Path(name)
        os.chown(folder, user, user)
        become = ["setpriv", f"--reuid={user}", f"--regid={STRANGER + 2}", "--clear-groups"]
        program = [*hiding, *become, shutil.copy(BINARY, folder)]

        def run(*words):
            how = {"cwd": folder, "capture_output": True, "text": True, "timeout": 60}
            return subprocess.run([*program, *words, "--cluster", "c.toml"], check=False, **how)

        assert run("init", "--etcd", "127.0.0.1:4100").returncode == 0
        with locked_by_a_stranger(folder, "LOCK_EX"):
            # It is no address of this machine, so a node that gets the lock ends too.
            said = run("node", "--data", folder, "--listen", "192.0.2.1:4100").stderr
    assert ("another process is using" if holder == "own" else "cannot listen") in said


def contents(folder):
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


def refusal(folder, *command):
    before = contents(folder)
    message = tidewright(*command, expect=2).stderr
    assert contents(folder) == before
    return message


def up(folder):
    return refusal(folder, "up", "--dir", folder, "--nodes", 3)


def node(folder):
    data = folder / "nodes/0/data"
    return refusal(folder, "node", "--cluster", folder / "cluster.toml", "--data", data, "--listen", "127.0.0.1:1")


PARTS = [".", "cluster.toml", "settings.toml", "nodes", "nodes/1/log", "nodes/0/data", "etcd/2"]


@pytest.mark.parametrize("part", PARTS)
def test_what_others_can_write_is_refused(folder, part):
    (folder / part).chmod(0o777 if part == "nodes/0/data" else 0o1777)
    assert "can be written by another user" in up(folder)
    if part in ("cluster.toml", "nodes/0/data"):
        assert "can be written by another user" in node(folder)


@needs_root
@pytest.mark.parametrize("part", PARTS)
def test_what_another_user_owns_is_refused(folder, part):
    os.chown(folder / part, STRANGER, STRANGER)
    assert f"belongs to another user ({STRANGER})" in up(folder)


@needs_root
def test_a_sticky_data_folder_may_hold_nothing_of_another_user(folder):
    (folder / "nodes/0/data").chmod(0o1777)
    (planted := folder / "nodes/0/data/etcd").mkdir()
    os.chown(planted, STRANGER, STRANGER)
    assert "etcd belongs to another user" in up(folder) and "etcd belongs to another user" in node(folder)


@needs_root
def test_a_folder_that_another_group_can_write_is_refused(folder):
    os.chown(folder, 0, STRANGER)
    folder.chmod(0o770)
    assert "can be written by another user" in up(folder)


@needs_root
@pytest.mark.parametrize("given", ["theirs", "theirs/new", "ours/new"])
def test_a_link_of_another_user_is_not_followed(tmp_path, given):
    (tmp_path / "precious").mkdir()
    (tmp_path / "theirs").symlink_to("precious")
    os.lchown(tmp_path / "theirs", STRANGER, STRANGER)
    (tmp_path / "ours").symlink_to(tmp_path / "theirs")
    assert "a link that another user made" in refusal(tmp_path, "up", "--dir", tmp_path / given, "--nodes", 2)


@pytest.mark.parametrize("given", ["open/c", "open/own/new/c", "open/way-out/c", "way-in/c"])
def test_a_folder_is_refused_if_others_can_change_one_on_the_way(tmp_path, given):
    for name in ("open/own", "elsewhere"):
        (tmp_path / name).mkdir(parents=True)
    (tmp_path / "open/way-out").symlink_to(tmp_path / "elsewhere")
    (tmp_path / "way-in").symlink_to(tmp_path / "open/own")
    tidewright("init", "--cluster", tmp_path / "c.toml", "--etcd", "127.0.0.1:7400")
    (tmp_path / "open").chmod(0o777)
    up = ["up", "--dir", tmp_path / given]
    for command in (
        up,
        ["node", "--cluster", tmp_path / "c.toml", "--data", tmp_path / given, "--listen", "127.0.0.1:1"],
    ):
        told = refusal(tmp_path, *command)
        assert f"{tmp_path}/open can be written" in told and "--trust-parents" in told
    (tmp_path / "open").chmod(0o1777)
    assert "give --nodes" in tidewright(*up, expect=2).stderr


@needs_root
@pytest.mark.parametrize(
    ("owner", "group", "mode"), [(STRANGER, 0, 0o755), (STRANGER, 0, 0o1777), (0, STRANGER, 0o2775)]
)
def test_a_project_folder_is_taken_only_on_trust(tmp_path, owner, group, mode):
    (project := tmp_path / "project").mkdir()
    project.chmod(0o775)
    assert "give --nodes" in tidewright("up", "--dir", project / "c", expect=2).stderr, "the group is our own"
    os.chown(project, owner, group)
    project.chmod(mode)
    cluster = Cluster(project / "c")
    up = ["up", "--dir", cluster.folder, "--nodes", 2, "--threads", 1]
    try:
        assert "could swap" in refusal(tmp_path, *up)
        tidewright(*up, "--trust-parents")
        tidewright(*up, env={"TIDEWRIGHT_TRUST_PARENTS": "1"})
    finally:
        cluster.down()
        shutil.rmtree(project)


@pytest.mark.parametrize(("suffix", "told"), [(".disk", "0.3.0"), (".v2a.disk", "a later version")])
def test_data_of_another_format_is_refused(folder, suffix, told):
    (identity,) = folder.glob("nodes/0/data/*.disk")
    identity.rename(identity.with_name(identity.name[:16] + suffix))
    assert told in up(folder) and told in node(folder)


@pytest.mark.parametrize(("line", "told"), [("", "0.3.0"), ("format = 42\n", "a later version")])
def test_etcd_of_another_format_is_refused(folder, line, told):
    file = folder / "cluster.toml"
    file.write_text(file.read_text().replace("format = 1\n", line))
    assert told in up(folder) and told in node(folder)


@pytest.mark.parametrize("alive", ["all", "etcd", "nodes", "one member"])
def test_a_copy_of_a_folder_is_not_started_while_the_other_answers(start_cluster, tmp_path, alive):
    cluster = start_cluster(2)
    cluster.down()
    copy = Cluster(shutil.copytree(cluster.folder, tmp_path / "copy"))
    cluster.up()
    nodes, members = cluster.pids(), cluster.etcd_pids()
    for pid in {"all": nodes[:1], "etcd": nodes, "nodes": members, "one member": nodes + members[1:]}[alive]:
        os.kill(pid, signal.SIGKILL)
    time.sleep(5 if alive == "one member" else 0)  # until it has no leader
    try:
        assert "a copy of" in tidewright("up", "--dir", copy.folder, expect=2).stderr
        assert not list(copy.folder.glob("*/*/pid"))
        cluster.down()
        copy.up()
    finally:
        copy.down()
        shutil.rmtree(copy.folder)


def test_a_backup_that_is_put_in_place_of_a_running_cluster_is_left_whole(start_cluster, tmp_path):
    cluster = start_cluster(2)
    job_id = cluster.trace(write_job(tmp_path))
    tracks = cluster.read(job_id)
    cluster.down()
    backup = shutil.copytree(cluster.folder, tmp_path / "backup")
    cluster.up()("delete", job_id)
    until(lambda: not list(cluster.folder.glob(f"nodes/*/data/{job_id}*")), "the job is erased")
    kept = lambda folder: sorted(path.relative_to(folder) for path in folder.glob("*/*/data/**/*"))  # noqa: E731
    saved, etcd = kept(backup), Etcd(cluster.file)
    cluster.folder.rename(tmp_path / "broken")
    backup.rename(cluster.folder)
    time.sleep(12)  # two listings
    etcd.age()  # it takes snapshots
    assert kept(cluster.folder) == saved
    assert cluster.up().read(job_id) == tracks
    shutil.rmtree(tmp_path / "broken")


@pytest.mark.parametrize("command", ["up", "down"])
def test_the_processes_of_a_folder_that_was_removed_are_ended(start_cluster, tmp_path, command):
    cluster = start_cluster(2)
    lines = [Path(f"/proc/{pid}/cmdline") for pid in cluster.pids() + cluster.etcd_pids()]
    until(lambda: shutil.rmtree(cluster.folder, ignore_errors=True) or not cluster.folder.exists(), "it is removed")
    tidewright(command, "--dir", cluster.folder, *(["--nodes", 2, "--threads", 1] if command == "up" else []))
    for line in lines:
        with contextlib.suppress(OSError):
            assert not line.read_text()
    cluster.up(2, 1).trace(write_job(tmp_path))


def test_a_node_that_cannot_be_started_does_not_hold_up_the_others(start_cluster, tmp_path):
    cluster = start_cluster(3)
    job_id = cluster.trace(write_job(tmp_path))
    tracks = cluster.read(job_id)
    cluster.down()
    (cluster.node_folder(0) / "pid.new").mkdir()  # so its pid cannot be written, as on a full disk
    assert "nodes/0/pid" in tidewright("up", "--dir", cluster.folder, expect=1).stderr
    assert cluster.read(job_id) == tracks


def test_down_writes_through_no_link(start_cluster, tmp_path):
    cluster = start_cluster(2)
    (thesis := tmp_path / "thesis").write_text("mine")
    (cluster.node_folder(0) / "pid").unlink()
    (cluster.node_folder(0) / "pid.new").symlink_to(thesis)
    cluster.down()
    assert thesis.read_text() == "mine"


@needs_root
def test_a_cluster_at_the_same_path_in_another_namespace_is_left_running(start_cluster):
    cluster = start_cluster(2)
    pids = cluster.pids() + cluster.etcd_pids()
    script = f"mount -t tmpfs none {cluster.folder} && exec {BINARY} down --dir {cluster.folder}"
    done = subprocess.run(["unshare", "--mount", "sh", "-c", script], capture_output=True, text=True, check=False)
    assert all(map(command_line, pids))
    assert "holds no cluster" in done.stderr or "unshare" in done.stderr
