"""A node that lacks workers, threads or seccomp does not stop a job that others could finish, or else says so."""

import contextlib
import ctypes
import os
import resource
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

import pytest
import stores
import wind_files
from harness import BINARY, PATIENCE_S, Reference, command_line, tidewright, until, write_job

# On a node that the folder names, it waits there until it is killed.
DOOMED = """
#include <unistd.h>
#include <string>
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Doomed {
  std::string mark, where;
  explicit Doomed(const tw::Parameters& p) : mark(p.text("folder")), where(p.text("where")) {
    mark += "/" + std::to_string(getppid());
    pass("constructor");
  }
  void pass(const char* here) const { while (where == here && access(mark.c_str(), F_OK) == 0) usleep(10000); }
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    if (p.time > 0.015) pass("step");
    tw::rk4(p, field, dt);
  }
  void record(const tw::Particle<>& p, const tw::Field&, tw::Recorder& out) const { out.position(p); }
};
TIDEWRIGHT_PHYSICS(Doomed)
"""


def write_doomed(folder, where, grids=False):
    physics = {"parameters": {"folder": str(folder), "where": where}, "step_seconds_max": 3600}
    job = write_job(folder, "jet", code=DOOMED, physics=physics, tuning={"shard_size": 100, "leg_steps": 50})
    if grids:
        job.write_text(job.read_text() + '[[grid]]\nname = "all"\nx = [0, 1, 4]\ny = [0, 1, 4]\nevery = 0.5\n')
    return job


@contextlib.contextmanager
def killing_workers(folder, nodes):
    """As the kernel does on a machine with too little memory."""
    healed = threading.Event()

    def kill():
        while not healed.wait(0.03):
            for task in (path for node in nodes for path in Path(f"/proc/{node}/task").glob("*")):
                with contextlib.suppress(OSError):
                    for child in map(int, (task / "children").read_text().split()):
                        if b"physics-worker" in command_line(child):
                            os.kill(child, signal.SIGKILL)

    for node in nodes:
        (folder / str(node)).touch()
    killer = threading.Thread(target=kill)
    killer.start()
    try:
        yield
    finally:
        for node in nodes:
            (folder / str(node)).unlink()
        healed.set()
        killer.join()


@pytest.mark.parametrize(("nodes", "where", "grids"), [(2, "constructor", False), (3, "step", False), (4, "step", True)])
def test_one_node_finishes_what_the_others_cannot_step(start_cluster, tmp_path, nodes, where, grids):
    cluster, job = start_cluster(nodes), write_doomed(tmp_path, where, grids)
    well = (cluster.status()["coordinator"] + 1) % nodes
    with killing_workers(tmp_path, [cluster.pid(node) for node in range(nodes) if node != well]):
        job_id = cluster.trace(job)
    assert cluster.read(job_id) == Reference(job).csv


def is_paused(cluster, job_id, words):
    status = cluster.status(job_id)
    assert status["state"] != "failed", status["reason"]
    return status["state"] == "paused" and words in status["reason"]


def test_a_job_that_no_node_can_step_pauses_and_resumes(start_cluster, tmp_path):
    cluster, job = start_cluster(3), write_doomed(tmp_path, "step")
    with killing_workers(tmp_path, cluster.pids()):
        job_id = cluster.submit(job)
        until(lambda: is_paused(cluster, job_id, "keeps being killed"), "it pauses")
    assert cluster.wait(job_id)["digest"] == Reference(job).digest
    assert any("keeps being killed" in log.read_text() for log in cluster.folder.glob("nodes/*/log"))


def lose_seccomp():
    """A filter under which seccomp() itself gives ENOSYS."""
    lines = (0x20, 0, 0, 0), (0x15, 0, 1, 317), (6, 0, 0, 0x50000 | 38), (6, 0, 0, 0x7FFF0000)
    code = ctypes.create_string_buffer(b"".join(struct.pack("<HBBI", *line) for line in lines))
    program = ctypes.create_string_buffer(struct.pack("<H6xQ", len(lines), ctypes.addressof(code)))
    prctl = ctypes.CDLL(None).prctl
    assert prctl(38, 1, 0, 0, 0) == 0 and prctl(22, 2, program, 0, 0) == 0


def test_nodes_without_seccomp_pause_a_job_until_another_joins(start_cluster, tmp_path):
    cluster, job = start_cluster(2), write_doomed(tmp_path, "nowhere")
    cluster.down()
    subprocess.run([BINARY, "up", "--dir", cluster.folder], preexec_fn=lose_seccomp, check=True, capture_output=True)
    job_id = cluster.submit(job)
    until(lambda: is_paused(cluster, job_id, "seccomp"), "it pauses")
    assert cluster.up(3).wait(job_id)["digest"] == Reference(job).digest


@pytest.fixture
def thread_limit(tmp_path):
    """An environment, and a file. While that exists, no thread can be started."""
    library, switch = tmp_path / "few_threads.so", tmp_path / "no-threads"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("few_threads.c")], check=True)
    return {"LD_PRELOAD": str(library), "NO_THREADS": str(switch)}, switch


def test_nodes_and_clients_make_do_with_the_threads_that_they_have(start_cluster, thread_limit, tmp_path):
    env, switch = thread_limit
    winds = wind_files.flat_winds()
    wind_files.write(tmp_path / "wind.nc", winds)
    job = wind_files.write_job(tmp_path, winds)
    cluster = start_cluster(2, env=env)
    switch.touch()
    with stores.unreliable(tmp_path) as server:
        server.fault = lambda: time.sleep(0.02)
        far = f'--set=field.files=["{server.url}/wind.nc"]'
        job_id = cluster("submit", job, far, env=env).stdout.strip()
        assert cluster.wait(job_id)["digest"] == Reference(job).digest
    assert all(map(command_line, cluster.pids()))
    cluster("export", job_id, "-o", tmp_path / "out.zarr", env=env)
    crowd = write_job(tmp_path, "jet", particles={"count": 5000})
    assert tidewright("reference", crowd, "--fast", "--threads", 4, env=env).stdout == Reference(crowd, "--fast").csv


def test_threads_take_turns_with_the_workers_that_they_can_have(tmp_path):
    job = write_doomed(tmp_path, "nowhere")
    command = [BINARY, "reference", job, "--fast", "--set=particles.count=10000", "--set=time.end=0.2", "--threads"]
    few = subprocess.run(["sh", "-c", 'ulimit -n 40; exec "$@"', "sh", *command, "48"], capture_output=True, check=True)
    assert few.stdout == subprocess.run([*command, "1"], capture_output=True, check=True).stdout


FORGER = """
#include <sys/socket.h>
#include <unistd.h>
#include <cstring>
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Plain { void step(tw::Particle<>&, const tw::Field&, double, tw::Random&) const {} };
static void forge(const void*, tw::detail::Bunch&, tw::detail::Cursor& progress, const tw::Field&, double) {
  const std::uint32_t done[] = {WORDS};
  std::memcpy(reinterpret_cast<char*>(&progress) + 1856, done, sizeof done);  // Desk::message
  const std::uint64_t notice[] = {0, BYTES, 0};
  sendto(3, notice, sizeof notice, 0, nullptr, 0);
  pause();
}
extern "C" [[gnu::visibility("default")]] const tw::detail::Entry* tidewright_physics() {
  static auto entry = tw::detail::entry_of<Plain>();
  for (auto* step = &entry.step; step != (void*)&entry.record; ++step) *step = forge;
  return &entry;
}
"""


def test_a_forged_answer_takes_little_of_a_nodes_memory(start_cluster, tmp_path):
    cluster = start_cluster(2, field_memory="16MiB", particle_memory="16MiB")
    word = int.from_bytes(b"mine", "little")
    arrives = FORGER.replace("WORDS", f"1, 4, {word}, 0").replace("BYTES", "13")  # a Failed
    assert "mine" in cluster("wait", cluster.submit(write_job(tmp_path, code=arrives)), expect=1).stderr
    for size in (1 << 20, 16 << 20):
        for words in ([0, size - 100], [0, 0, 0, 0, size - 100]):  # a Done that claims millions of elements
            code = FORGER.replace("WORDS", str(words)[1:-1]).replace("BYTES", str(size))
            assert "damaged" in cluster("wait", cluster.submit(write_job(tmp_path, code=code)), expect=1).stderr
    for pid in cluster.pids():
        assert int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]) < 160 * 1024


CRASHES_ON_NODES = """
#include <unistd.h>
#include <cstdlib>
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Mine {
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    if (std::isnan(field.wind(p.position, p.time)[0]) && access("physics.cpp", F_OK) != 0) std::abort();
    tw::rk4(p, field, dt);
  }
};
TIDEWRIGHT_PHYSICS(Mine)
"""


def test_a_first_step_that_meets_a_fill_value_is_forgiven_too(start_cluster, tmp_path):
    winds = wind_files.flat_winds()
    wind_files.write(tmp_path / "wind.nc", winds)
    with wind_files.edit(tmp_path / "wind.nc") as file:
        file["u"][:] = float("nan")
    job, cluster = wind_files.write_job(tmp_path, winds, physics=CRASHES_ON_NODES), start_cluster(2)
    job_id = cluster("submit", job, cwd=tmp_path).stdout.strip()
    assert cluster.wait(job_id)["digest"] == Reference(job).digest


HUNGRY = """
#include <tidewright/physics.hpp>
namespace tw = tidewright;
static void take(std::size_t mebibytes) { *(volatile char*)new char[mebibytes << 20] = 1; }
struct Hungry {
  Hungry() { take(TABLE); }
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    while (LEAKS && p.id == 3 && p.time > 0.015) take(100);
    tw::rk4(p, field, dt);
  }
};
TIDEWRIGHT_PHYSICS(Hungry)
"""
TIGHT = (1800 << 20, 1800 << 20)


def write_hungry(folder, table=1, leaks=0):
    code = HUNGRY.replace("TABLE", str(table)).replace("LEAKS", str(leaks))
    return write_job(folder, "jet", code=code, tuning={"shard_size": 100, "leg_steps": 50})


@pytest.mark.parametrize("limit", [resource.RLIMIT_DATA, resource.RLIMIT_AS])
def test_nodes_with_a_limit_on_their_memory_leave_a_job_to_one_that_has_none(start_cluster, tmp_path, limit):
    cluster = start_cluster(2, field_memory="16MiB", particle_memory="16MiB", env={"MALLOC_ARENA_MAX": "1"})
    for pid in cluster.pids():
        resource.prlimit(pid, limit, TIGHT)
    job_id = cluster.submit(job := write_hungry(tmp_path, table=1900))
    until(lambda: is_paused(cluster, job_id, "ulimit"), "it pauses")
    assert cluster.up(3).wait(job_id)["digest"] == Reference(job).digest
    assert "look for a leak" in cluster("wait", cluster.submit(write_hungry(tmp_path, leaks=1)), expect=1).stderr


@pytest.mark.parametrize("command", [["reference"], ["run", "--nodes=2", "--threads=1", "-o", "out.nc"]])
def test_a_leak_under_a_limit_on_memory_ends_a_command_that_has_no_other_nodes(tmp_path, command):
    words = ["prlimit", f"--data={TIGHT[0]}", BINARY, *command, write_hungry(tmp_path, leaks=1)]
    done = subprocess.run(words, cwd=tmp_path, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    assert done.returncode == 1 and "look for a leak" in done.stderr, done.stderr
