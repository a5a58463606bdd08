"""A user's physics runs in confined workers, behaves as in a plain program, and can harm nothing else."""

import contextlib
import os
import signal
import time
from pathlib import Path

import pytest
import wind_files
from harness import GatedJob, Reference, command_line, tidewright, tracks, until, write_drifters, write_job

PHYSICS = """
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <optional>
#include <variant>
#include <vector>
#include <tidewright/physics.hpp>
namespace tw = tidewright;
GLOBALS;
struct Mine {
  struct State { double x; STATE; };
  MEMBERS;
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    tw::rk4(p, field, dt);
    STEP;
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    out("state", p.state.x);
  }
};
TIDEWRIGHT_PHYSICS(Mine)
"""


def physics(step, members="", state="", globals=""):
    parts = {"GLOBALS": globals, "STATE": state, "MEMBERS": members, "STEP": step}
    code = PHYSICS
    for name, text in parts.items():
        code = code.replace(name, text)
    return code


def write_mine(folder, step, sections=None, **parts):
    return write_job(folder, "jet", name="mine", code=physics(step, **parts), **(sections or {}))


def workers_of(cluster):
    nodes, found = cluster.pids(), []
    for process in Path("/proc").glob("[0-9]*"):  # a deeper glob raises if a process ends under it
        with contextlib.suppress(OSError):
            pid, name, state, parent = (process / "stat").read_text().split()[:4]
            if name == "(physics-worker)" and state != "Z" and int(parent) in nodes:
                found.append(int(pid))
    return found


def signal_workers(cluster, number):
    for pid in workers_of(cluster):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


@pytest.fixture(scope="module")
def cluster(cluster):
    """With several threads, which once shared a physics' statics."""
    cluster.down()
    yield cluster.up(threads=3)


SUM = """static void add_up(const tw::Field& field, double& sum) {
  const auto [nx, ny, nz] = field.shape();
  for (int k = 0; k < nz; ++k) for (int j = 0; j < ny; ++j) for (int i = 0; i < nx; ++i)
    sum += field.at("u", i, j, k, field.snapshots() - 1);
}"""
CACHES = {
    "static": ("static const double sum = [&] { double sum = 0; add_up(field, sum); return sum; }()", ""),
    "thread-local": ("thread_local double sum = 0; if (sum == 0) add_up(field, sum)", ""),
    "member": ("if (!built) built = true, add_up(field, sum)", "mutable bool built = false; mutable double sum = 0"),
    "slow": ("static double sum = 0; if (sum == 0) sum = 1, usleep(700'000), sum = 0, add_up(field, sum)", ""),
}


@pytest.mark.parametrize("cache", CACHES)
def test_a_cache_of_the_field_is_true_and_whole(cluster, tmp_path, cache):
    winds = wind_files.flat_winds()
    wind_files.write(tmp_path / "wind.nc", winds)
    step, members = CACHES[cache]
    code = physics(f"{step}; p.state.x = sum", members, globals=SUM)
    job = [wind_files.write_job(tmp_path, winds, physics=code), "--set=tuning.brick=[2,2,2]"]
    csv = cluster.read(cluster.trace(*job))
    truth = winds.values["u"][-1].astype(float).sum()
    assert all(float(lines[-1].split(",")[-1]) == pytest.approx(truth) for lines in tracks(csv).values())
    assert csv == Reference(*job).csv


TABLE = "for (int i = 0; i < 20000; ++i) table[i] += tw::erf(i * 1e-4)"
SOUND = {
    "a-table-built-on-first-use": {
        "globals": "static double table[20000]; static bool built",
        "step": f"if (p.time > 0.3 && !built) {{ built = true; {TABLE}; }} "
        "if (p.time > 0.3) p.state.x += table[19999 - p.id]",
    },
    "a-table-built-by-the-constructor": {
        "globals": "static double table[20000]",
        "members": f"Mine() {{ {TABLE}; }}",
        "step": "p.state.x += table[p.id]",
    },
    # The stack is made to differ from process to process, and from call to call.
    "a-state-with-unused-bytes": {
        "globals": """template <class T> [[gnu::noipa]] T maybe(bool is, tw::Vec at) {
            static unsigned char junk = getpid();
            alignas(T) unsigned char room[sizeof(T)];
            std::memset(room, ++junk, sizeof room);
            asm volatile("" : : "r"(room) : "memory");
            T* made = new (room) T;
            asm volatile("" : : "r"(made) : "memory");
            return is ? T(at) : *made;
        }""",
        "state": "std::optional<tw::Vec> cloud; std::array<std::variant<char, tw::Vec>, 2> either",
        "step": """p.state.x += p.state.cloud.value_or(tw::Vec{})[0] + p.state.either[1].index();
            p.state.cloud = maybe<std::optional<tw::Vec>>(random.uniform() < 0.3, p.position);
            p.state.either[1] = maybe<std::variant<char, tw::Vec>>(random.uniform() < 0.3, p.position)""",
    },
}


@pytest.mark.parametrize("name", SOUND)
def test_sound_physics_gives_the_references_bits(cluster, tmp_path, name):
    file = write_mine(tmp_path, sections={"tuning": {"leg_steps": 20, "shard_size": 100}}, **SOUND[name])
    job_id = cluster.trace(file)
    assert cluster.status(job_id)["digest"] == Reference(file).digest
    cluster("verify", job_id)


def test_a_state_with_unused_bytes_may_be_traced_twice(start_cluster, tmp_path):
    parts = SOUND["a-state-with-unused-bytes"]
    sections = {"tuning": {"leg_steps": 10, "shard_size": 50}}
    file = write_mine(tmp_path, sections=sections, **parts | {"step": parts["step"] + "; if (p.id % 50 == 0) usleep(300)"})
    cluster = start_cluster(4)
    job_id = cluster.submit(file)
    until(lambda: cluster.status(job_id)["stored_until"] > 0, "a leg is stored")
    os.kill(cluster.pid(3), signal.SIGSTOP)
    try:
        status = cluster.wait(job_id)
    finally:
        os.kill(cluster.pid(3), signal.SIGCONT)
    assert status["digest"] == Reference(file).digest
    cluster("verify", job_id)


def test_only_the_reference_may_read_a_file(cluster, tmp_path):
    (tmp_path / "rates.txt").write_text("0.25")
    read = 'double rate = [] { double x = 0; std::ifstream("rates.txt") >> x; return x; }()'
    file = write_mine(tmp_path, "p.state.x = rate", globals=read)
    assert tidewright("reference", file, "--ids", "0:1", cwd=tmp_path).stdout.endswith(",0.25\n")
    assert "tried to open a file" in cluster("submit", file, cwd=tmp_path, expect=2).stderr


def test_globals_that_throw_on_the_nodes_alone_fail_the_job_alone(cluster, tmp_path):
    pids, file = cluster.pids(), tmp_path / "rates.txt"
    check = f'int rates = access("{file.name}", F_OK) == 0 ? 1 : throw std::runtime_error("no rates")'
    file.touch()
    job_id = cluster("submit", write_mine(tmp_path, "", globals=check), cwd=tmp_path).stdout.strip()
    assert "no rates" in cluster("wait", job_id, expect=1).stderr
    assert all(map(command_line, pids))


MISDEEDS = {
    "read-the-keys": ('open("KEYS", O_RDONLY)', "open a file"),
    "throw-while-unwinding": ("struct Twice { ~Twice() noexcept(false) { throw 2; } } twice; throw 1", "threw"),
    "write-far-past-a-string": ("std::string text(99, 0); std::memset(text.data(), 1, 1 << 26); puts(text.data())", "SIG"),
    "exit": ("_exit(0)", "exit()"),
    # Whatever can be made writable is overwritten, but for the code and the stack that do it.
    "write-everywhere": (
        """char* const here = static_cast<char*>(mmap(nullptr, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
        char* page = reinterpret_cast<char*>(std::uintptr_t(here) >> 21 << 21) - (1 << 24);
        for (int i = 0; i < 2000; ++i, page -= 1 << 21)
          if (mprotect(page, 4096, PROT_READ | PROT_WRITE) == 0) std::memset(page, 0x41, 4096);
        std::abort()""",
        "physics",
    ),
}


@pytest.mark.parametrize("name", MISDEEDS)
def test_a_misdeed_reaches_no_node_and_no_other_job(cluster, tmp_path, name):
    bystander, pids = GatedJob(tmp_path), cluster.pids()
    bystander_id = bystander.start(cluster)
    misdeed, words = MISDEEDS[name]
    step = f"if (p.id == 613 && p.time > 1) {{ {misdeed.replace('KEYS', str(cluster.file))}; }}"
    assert words in cluster("wait", cluster.submit(write_mine(tmp_path, step)), expect=1).stderr
    bystander.let_through()
    assert cluster.wait(bystander_id)["digest"] == bystander.reference().digest
    assert all(map(command_line, pids))


@pytest.mark.parametrize("command", ["cancel", "delete"])
def test_a_step_is_interrupted(cluster, tmp_path, command):
    file = write_mine(tmp_path, "while (p.time > 0.02) {}", {"physics": {"step_seconds_max": 3600}})
    job_id = cluster.submit(file)
    until(lambda: len(workers_of(cluster)) >= 3, "workers have started")
    time.sleep(0.5)
    cluster(command, job_id)
    until(lambda: not workers_of(cluster), "the workers have ended")
    cluster.trace(write_job(tmp_path))


def test_what_is_printed_is_bounded_and_shown_and_goes_with_the_job(cluster, tmp_path):
    step = 'std::printf("at %lu\\n", p.id); if (p.id == 613 && p.time > 1) std::puts("the end"), std::abort()'
    job_id = cluster.submit(write_mine(tmp_path, step))
    cluster("wait", job_id, expect=1)
    printed = cluster.status(job_id)["printed"]
    assert "\nat " in printed and "the end" in printed and len(printed) < 25_000
    assert "the end" in cluster("status", job_id).stdout
    assert not any("\nat " in log.read_text() for log in cluster.folder.glob("nodes/*/log*"))

    job_id = cluster.trace(write_mine(tmp_path, 'if (p.id == 999 && p.time == 0) std::puts("only once")'))
    assert "only once" in cluster.status(job_id)["printed"]


def test_workers_that_are_killed_or_paused_cost_time_only(cluster, tmp_path):
    job, pids = GatedJob(tmp_path), cluster.pids()
    job_id = job.start(cluster)
    for number in [signal.SIGKILL, signal.SIGTERM, signal.SIGSEGV] * 10 + [signal.SIGSTOP]:
        signal_workers(cluster, number)
        time.sleep(0.03)
    job.let_through()
    assert cluster.wait(job_id)["digest"] == job.reference().digest
    assert all(map(command_line, pids))


def test_workers_die_with_their_node(start_cluster, tmp_path):
    cluster = start_cluster(2)
    cluster.submit(write_mine(tmp_path, "while (p.time > 0.02) {}", {"physics": {"step_seconds_max": 3600}}))
    workers = until(lambda: workers_of(cluster), "a worker has started")
    for pid in cluster.pids():
        os.kill(pid, signal.SIGKILL)
    until(lambda: not any(map(command_line, workers)), "the workers have ended", timeout_s=30)


@pytest.mark.parametrize("workload", ["gyre", "jet", "vortices"])
def test_the_plain_reference_and_the_fast_one_agree(tmp_path, workload):
    for file in (write_job(tmp_path, workload), write_drifters(tmp_path, workload)):
        assert Reference(file).csv == Reference(file, "--fast").csv


def test_a_worker_maps_no_other_jobs_wind(start_cluster, tmp_path):
    def shared_files(pid):
        maps = map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines())
        return {line[4] for line in maps if line[1] == "r--s" and line[5:6] == ["/memfd:tidewright"]}

    def caches():
        found = [files for worker in workers_of(cluster) if (files := shared_files(worker))]
        return len(found) > len(cluster.pids()) and found  # so some node has a worker for each job

    cluster = start_cluster(2)
    for name in ("first", "second"):
        GatedJob(tmp_path, name).start(cluster)
    found = until(caches, "both jobs have read wind")
    assert len(set().union(*found)) == sum(map(len, found))


def test_a_physics_cannot_find_its_nodes_library_path(start_cluster, tmp_path):
    cluster = start_cluster(2, env={"LD_LIBRARY_PATH": f"{tmp_path}/private-place:/usr/lib"})
    GatedJob(tmp_path).start(cluster)
    for worker in workers_of(cluster):
        assert "private-place" not in Path(f"/proc/{worker}/environ").read_text()
    step = 'p.state.x = getenv("LD_LIBRARY_PATH") != nullptr'
    job = write_mine(tmp_path, step, globals="#include <cstdlib>\nint unused")
    assert cluster.read(cluster.trace(job)) == Reference(write_mine(tmp_path, "p.state.x = 0")).csv


def test_workers_yield_to_their_node(start_cluster, tmp_path):
    cluster = start_cluster(2)
    job = GatedJob(tmp_path)
    job_id = job.start(cluster)
    wanted = min(os.getpriority(os.PRIO_PROCESS, cluster.pids()[0]) + 5, 19)
    until(
        lambda: {os.getpriority(os.PRIO_PROCESS, pid) for pid in workers_of(cluster)} == {wanted},
        "the workers are nicer than their nodes",
    )
    cluster("cancel", job_id)
