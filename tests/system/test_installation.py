"""What is done to the program's files, or beside them, neither fails a sound job nor brings in other code."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import harness
import pytest
import wind_files
from harness import BINARY, ROOT, Reference, tidewright, until, write_drifters, write_job

STRANGER = 61001
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file to another user")


def write_marker(path, mark):
    """A program that leaves the mark, and fails."""
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"#!/bin/sh\ntouch {mark}\nexit 1\n")
    path.chmod(0o755)


def write_job_on_a_file(folder):
    winds = wind_files.flat_winds()
    wind_files.write(folder / "winds.nc", winds, compression="zlib")
    return wind_files.write_job(folder, winds)


def test_nodes_go_on_with_their_own_code_when_the_program_is_replaced(start_cluster, tmp_path, monkeypatch):
    program = Path(shutil.copy(BINARY, tmp_path))
    with monkeypatch.context() as patch:
        patch.setattr(harness, "BINARY", program)
        cluster = start_cluster(2)
    program.unlink()
    write_marker(program, tmp_path / "mark")
    for job in (write_job_on_a_file(tmp_path), write_drifters(tmp_path)):
        assert cluster.status(cluster.trace(job))["digest"] == Reference(job).digest
    assert not (tmp_path / "mark").exists()


@pytest.mark.parametrize(("library", "kept_bytes"), [("libfmt", 0), ("libhdf5_serial", 0), ("libhdf5_serial", 9000)])
def test_a_job_waits_while_a_library_is_being_replaced(start_cluster, tmp_path, library, kept_bytes):
    (libraries := tmp_path / "lib").mkdir()
    cluster = start_cluster(2, env={"LD_LIBRARY_PATH": str(libraries)})
    listed = subprocess.run(["/sbin/ldconfig", "-p"], capture_output=True, text=True, check=True).stdout
    for whole in map(Path, re.findall(rf"=> (\S+/{library}\.so\S*)", listed)):
        (libraries / whole.name).write_bytes(whole.read_bytes()[:kept_bytes])
    job = write_job_on_a_file(tmp_path)
    job_id = cluster.submit(job)
    until(lambda: cluster.status(job_id)["state"] == "failed" or "librar" in cluster.status(job_id)["reason"], "it says why")
    assert cluster.status(job_id)["state"] != "failed"
    for each in libraries.iterdir():
        each.unlink()
    assert cluster.wait(job_id)["digest"] == Reference(job).digest


@pytest.fixture(params=[0o1777, 0o3770], ids=["to all", "to a group"])
def open_folder(tmp_path, request):
    (folder := tmp_path / "open").mkdir()
    folder.chmod(request.param)
    return folder


@needs_root
@pytest.mark.parametrize("owner", [0, STRANGER])
def test_a_program_in_an_open_folder_runs_nothing_that_a_stranger_put_there(open_folder, tmp_path, monkeypatch, owner):
    (open_folder / "mine").mkdir()
    monkeypatch.setattr(harness, "BINARY", shutil.copy(BINARY, open_folder / "mine"))
    (package := open_folder / "share/tidewright/python").mkdir(parents=True)
    (package / "sitecustomize.py").write_text(f"open({str(tmp_path / 'imported')!r}, 'w')")
    os.chown(open_folder / "share", owner, owner)
    (tmp_path / "mine.py").write_text("import tidewright as tw\nmine = tw.physics(tw.rk4)\n")
    environment = {"TIDEWRIGHT_PYTHON": sys.executable, "PYTHONPATH": str(ROOT / "python")}
    tidewright("reference", write_job(tmp_path, physics={"source": "mine.py"}), env=environment)
    assert (tmp_path / "imported").exists() == (owner == 0)


@needs_root
def test_a_strangers_etcd_beside_the_program_is_not_run(start_cluster, open_folder, tmp_path, monkeypatch):
    monkeypatch.setattr(harness, "BINARY", shutil.copy(BINARY, open_folder))
    write_marker(open_folder / "etcd", tmp_path / "mark")
    os.chown(open_folder / "etcd", STRANGER, STRANGER)
    start_cluster(2)
    assert not (tmp_path / "mark").exists()


@needs_root
@pytest.mark.parametrize("owner", [0, STRANGER])
def test_the_package_takes_no_strangers_program_for_its_own(open_folder, tmp_path, owner):
    shutil.copytree(ROOT / "python/tidewright", open_folder / "packages/tidewright")
    write_marker(beside := open_folder / "build/bin/tidewright", tmp_path / "mark")
    os.chown(open_folder / "build", owner, owner)
    environment = {"PYTHONPATH": str(open_folder / "packages"), "PATH": str(BINARY.parent)}
    script = "from tidewright.command import program; print(program(), end='')"
    found = subprocess.run([sys.executable, "-Pc", script], env=environment, capture_output=True, text=True, check=True)
    assert (found.stdout == str(beside)) == (owner == 0)


@needs_root
def test_a_program_taken_out_of_the_bundle_loads_no_strangers_library(open_folder, tmp_path):
    def version(program):
        return subprocess.run([program, "--version"], capture_output=True, text=True, check=False)

    def assert_refused(program):
        said = version(program)
        assert said.returncode == 2 and "copy the whole bundle" in said.stderr and not (tmp_path / "mark").exists()

    subprocess.run([ROOT / "tools/bundle", BINARY.parents[1], bundle := open_folder / "bundle"], check=True)
    (open_folder / "mine").mkdir()
    (link := open_folder / "mine/link").symlink_to(bundle / "bin/tidewright")
    program = shutil.copy(link, open_folder / "mine/tidewright")
    (open_folder / "lib").mkdir()
    (open_folder / "lib/libgcc_s.so.1").write_text("no library, so loading it fails")
    write_marker(open_folder / "libexec/tidewright", tmp_path / "mark")
    for folder in ("lib", "libexec"):
        os.chown(open_folder / folder, STRANGER, STRANGER)
    assert version(link).returncode == 0
    assert_refused(program)

    os.chown(open_folder / "lib", 0, 0)  # only libexec is the stranger's
    assert_refused(program)

    os.chown(open_folder / "lib", STRANGER, STRANGER)  # and only lib
    shutil.rmtree(open_folder / "libexec")
    (bundle / "libexec").rename(open_folder / "libexec")
    shutil.rmtree(bundle)
    assert_refused(program)
