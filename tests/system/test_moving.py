"""What `move` opens and what it refuses. tests/faults/test_moves.py moves running jobs."""

import os
import shutil
import subprocess

import pytest
import wind_files
from harness import BINARY, Cluster, Reference, tidewright, until, write_job
from other_formats import exact_winds
from ports import free_ports


class Pair(Cluster):
    """Two nodes, whose data folders lie together."""

    is_new = False

    def __init__(self, folder, *options):
        super().__init__(folder)
        self.options = ["--threads", "1", *options]
        self.addresses = [f"127.0.0.1:{port}" for port in free_ports(2)]
        self.processes = []

    def init(self):
        self.folder.mkdir()
        self("init", "--etcd", self.addresses[0])
        self.is_new = True
        return self

    def move(self, *options, expect=0, data="data"):
        return self(
            "move", "--etcd", self.addresses[0], "--nodes", 2, "--data", self.folder / data, *options, expect=expect
        )

    def line(self, node):
        return ["node", "--data", self.folder / f"data/{node}", "--listen", self.addresses[node], *self.options]

    def __enter__(self):
        self.processes = [subprocess.Popen([BINARY, *self.line(node), "--cluster", self.file]) for node in range(2)]
        until(
            lambda: self("status", "--json", expect=None).stdout.replace(" ", "").count('"ready":true') == 2, "it is up"
        )
        if self.is_new:
            self.begin().is_new = False
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.terminate()
            process.wait()


def contents(folder):
    return {path: path.is_file() and path.stat().st_size for path in folder.rglob("*")}


def test_a_backup_opens_beside_its_running_cluster_and_leaves_that_alone(tmp_path):
    job = write_job(tmp_path)
    with Pair(tmp_path / "live").init() as live:
        job_id = live.trace(job)
        shutil.copytree(live.folder, tmp_path / "copy", ignore=shutil.ignore_patterns("etcd"))
        copy = Pair(tmp_path / "copy")
        assert "--backup" in copy.move(expect=1).stderr
        copy.move("--backup")
        with copy:
            copy.wait(job_id)
            assert copy.read(job_id) == Reference(job).csv
            copy("delete", job_id)
        live("verify", job_id)
    shutil.rmtree(tmp_path)


def test_the_wrong_folders_are_refused_untouched(tmp_path):
    with Pair(tmp_path / "ours").init() as ours:
        ours.trace(write_job(tmp_path))
    before = contents(ours.folder)
    assert "another cluster" in Pair(tmp_path / "theirs").init().move(data="../ours/data", expect=2).stderr
    for wrong in ("data/0", "absent"):
        assert "holds all the nodes' data folders" in ours.move(data=wrong, expect=2).stderr
    assert contents(ours.folder) == before
    (ours.folder / "data/0/etcd/data/label").unlink()
    assert "0.4.0" in ours.move(expect=2).stderr
    shutil.rmtree(tmp_path)


def test_a_users_files_stay_in_a_folder_that_is_emptied(tmp_path):
    wind_files.write(tmp_path / "w.nc", exact_winds())
    with Pair(tmp_path / "pair", "--cache-disk", "16MiB").init() as pair:
        pair.trace(wind_files.write_job(tmp_path, exact_winds()))
    data = pair.folder / "data"
    assert any(path.is_file() for path in data.glob("*/cache/**/*"))
    (data / "0").rename(data / "a")
    (data / "1").rename(data / "b")
    (data / "b/0123456789abcdef.crash").touch()
    names = ["cache/thesis.txt", "model.crash", "plots.remade/map.png"]
    for name in names:
        (data / "a" / name).parent.mkdir(exist_ok=True)
        (data / "a" / name).write_text("years of work")
    pair.move()
    assert [(data / "a.emptied" / name).read_text() for name in names] == ["years of work"] * 3
    assert os.listdir(data / "a.emptied/cache") == ["thesis.txt"]
    assert not list(data.glob("b*"))
    shutil.rmtree(tmp_path)


def test_of_two_moves_from_one_file_only_the_last_has_the_folders(tmp_path):
    pair = Pair(tmp_path / "pair").init()
    (pair.folder / "data/0").mkdir(parents=True)
    pair.move()
    rival = shutil.copy(pair.file, tmp_path / "rival.toml")
    shutil.copy(pair.folder / "cluster.toml.before", pair.file)
    pair.move()
    assert "has moved" in tidewright(*pair.line(1), "--cluster", rival, expect=2).stderr
    assert len(list(pair.folder.glob("data/1/generation-*"))) == 1


@pytest.mark.parametrize("version", ["3.5.16", "3.4.2"])
def test_an_etcd_that_we_are_not_tested_with_is_refused(tmp_path, version):
    (etcd := tmp_path / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    etcd.chmod(0o755)
    path, pair = {"PATH": f"{tmp_path}:{os.environ['PATH']}"}, Pair(tmp_path / "pair").init()
    assert f"is etcd {version}," in tidewright("up", "--dir", tmp_path / "up", "--nodes", 2, env=path, expect=2).stderr
    assert f"is etcd {version}," in pair(*pair.line(0), env=path, expect=2).stderr
