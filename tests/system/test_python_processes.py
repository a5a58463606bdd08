"""Python, and a Python physics, harm neither their own process nor the cluster."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import tidewright as tw
from harness import BINARY, PATIENCE_S, ROOT, GatedJob, command_line, tidewright, until, write_job
from python_fields import JET, QUIET, box
from tidewright.command import started
from xarray.backends import NetCDF4DataStore
from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

ENVIRONMENT = os.environ | {"PYTHONPATH": f"{ROOT / 'python'}:{ROOT / 'tests/system'}", "TIDEWRIGHT_BIN": str(BINARY)}
JOB = {"field": JET, "time": {"start": 0.0, "end": 1.0, "step": 0.25}, "particles": {"count": 100}}


@pytest.mark.parametrize("operation", [["fail", [], 0, 1, 1], ["demand", [0], 0, 1, 1]])
def test_a_failures_text_is_cut_short(start_cluster, tmp_path, operation):
    program = {"version": 1, "setup": [["constant", [], 0, 0, 0]], "seed": [], "step": [operation], "record": []}
    program |= {"keywords": [], "columns": [], "tables": [], "texts": ["", "first\x1b" + "é" * 2_000_000 + "last"]}
    (tmp_path / "physics.json").write_text(json.dumps(program, ensure_ascii=False))
    cluster = start_cluster(2)
    job = tw.Cluster(cluster.file).submit(JOB | {"physics": {"source": tmp_path / "physics.json"}})
    with pytest.raises(tw.TidewrightError, match="failed: particle"):
        job.wait(PATIENCE_S, progress=False)
    reason = job.status()["reason"]
    assert len(reason.encode()) < 5000 and "first?é" in reason and reason.endswith("élast") and "\ufffd" not in reason
    assert all(map(command_line, cluster.pids()))


def test_a_long_line_is_quoted_only_near_its_carets(tmp_path):
    table = str(list(range(50_000)))
    (tmp_path / "mine.py").write_text(
        f"import tidewright as tw\n@tw.physics()\ndef mine(p, field, dt):\n    a = {table}; p.x = p.nothing; b = {table}\n"
    )
    with pytest.raises(tw.BadInput) as refusal:
        tw.trace(tmp_path / "mine.py", JET, count=1, runtime=1, step=1, **QUIET)
    _, line, carets, _ = str(refusal.value).splitlines()
    assert len(line) < 500 and line[carets.index("^") : len(carets)] == "p.nothing"


SLOW_SEED = """#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Slow {
  struct State { double turns; };
  void seed(tw::Particle<State>& p, tw::Random& random) const {
    for (int i = 0; i < 4'000'000; ++i) p.state.turns = p.state.turns * 0.5 + random.uniform();
  }
  void step(tw::Particle<State>&, const tw::Field&, double, tw::Random&) const {}
};
TIDEWRIGHT_PHYSICS(Slow)
"""


@pytest.mark.parametrize(("language", "is_deleted"), [("Python", True), ("Python", False), ("C++", False)])
def test_a_slow_seed_keeps_no_other_job_waiting(start_cluster, tmp_path, language, is_deleted):
    @tw.physics(turns=0.0)
    def slow(p, field, dt):
        pass

    @slow.seed
    def _(p, field):
        for _ in range(4_000_000):
            p.turns = p.turns * 0.5 + 1

    def processor_ticks(pid):
        return int(Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[11])

    cluster = start_cluster(2)
    connection, before = tw.Cluster(cluster.file), {pid: processor_ticks(pid) for pid in cluster.pids()}
    (tmp_path / "slow.cpp").write_text(SLOW_SEED)
    physics = {"source": slow if language == "Python" else tmp_path / "slow.cpp"}
    job = connection.submit(JOB | {"physics": physics}, {"particles.count": 2_000_000, "tuning.shard_size": 50_000})
    until(lambda: all(job.id in log.read_text() for log in cluster.folder.glob("nodes/*/log")), "both nodes have the job")
    if language == "Python":  # which runs in the nodes' own processes
        until(lambda: all(processor_ticks(pid) > ticks + 100 for pid, ticks in before.items()), "both are seeding")
    if is_deleted:
        job.delete()
    connection.submit(JOB | {"physics": {"name": "rk4"}}).wait(PATIENCE_S, progress=False)


@pytest.mark.parametrize("language", ["Python", "C++"])
def test_a_seed_that_turns_slow_keeps_no_other_job_waiting(start_cluster, tmp_path, language):
    @tw.physics(turns=0.0)
    def slow(p, field, dt):
        pass

    @slow.seed
    def _(p, field):
        for _ in range(4_000_000 if p.id % 50_000 >= 1100 else 0):
            p.turns = p.turns * 0.5 + 1

    def processor_ticks(pid):
        children = [each for task in Path(f"/proc/{pid}/task").iterdir() for each in (task / "children").read_text().split()]
        return sum(int(Path(f"/proc/{each}/stat").read_text().rpartition(") ")[2].split()[11]) for each in [pid, *children])

    cluster = start_cluster(2)
    connection, before = tw.Cluster(cluster.file), {pid: processor_ticks(pid) for pid in cluster.pids()}
    (tmp_path / "slow.cpp").write_text(SLOW_SEED.replace("i < 4", "p.id % 50'000 >= 1100 && i < 4"))
    physics = {"source": slow if language == "Python" else tmp_path / "slow.cpp"}
    connection.submit(JOB | {"physics": physics}, {"particles.count": 2_000_000, "tuning.shard_size": 50_000})
    until(lambda: all(processor_ticks(pid) > ticks + 100 for pid, ticks in before.items()), "both are seeding")
    connection.submit(JOB | {"physics": {"name": "rk4"}}).wait(PATIENCE_S, progress=False)


def test_a_shard_that_is_seeded_in_turns_has_the_references_bits(cluster):
    @tw.physics(mass=0.0)
    def weighed(p, field, dt):
        tw.rk4(p, field, dt)

    @weighed.seed
    def _(p, field):
        p.mass += p.uniform() + p.id + field.wind(p)[0]

    job = JOB | {"physics": weighed, "tuning": {"shard_size": 1500}}
    places = np.random.default_rng(1).uniform(0.1, 0.9, (4, 2000))
    for seeds in (None, dict(zip(["x", "y", "z", "mass"], places))):
        done = tw.Cluster(cluster.file).submit(job, seeds=seeds).wait(PATIENCE_S, progress=False)
        assert done.status()["digest"] == tw.reference(job, seeds=seeds).tidewright_digest


@pytest.mark.parametrize("path", [None, "", "/nowhere:", ":/nowhere"])
def test_nothing_is_taken_from_the_current_folder(tmp_path, monkeypatch, path):
    (shared := tmp_path / "shared").mkdir()
    for name in ("importlib", "contextlib", "types", "json", "numpy", "sitecustomize"):
        (shared / f"{name}.py").write_text(f"open({str(tmp_path / 'mark')!r}, 'w')\n")
    (shared / "matplotlibrc").write_text("planted: 1\n")
    (tmp_path / "mine.py").write_text("import tidewright as tw\nmine = tw.physics(tw.rk4)\n")
    for name in ("PYTHONPATH", "PYTHONSAFEPATH"):
        monkeypatch.delenv(name, raising=False)
    how = {"cwd": shared, "env": {"TIDEWRIGHT_PYTHON": sys.executable} | ({} if path is None else {"PYTHONPATH": path})}
    tidewright("reference", write_job(tmp_path, physics={"source": "mine.py"}), "-o", tmp_path / "a.nc", **how)
    assert "planted" not in tidewright("plot", tmp_path / "a.nc", "-o", tmp_path / "a.png", **how).stderr
    assert not (tmp_path / "mark").exists()


def test_no_command_outlives_a_python_that_is_killed(cluster, tmp_path):
    job_id = GatedJob(tmp_path).start(cluster)
    script = f"import tidewright as tw; tw.Job(tw.Cluster({str(cluster.file)!r}), {job_id!r}).wait(progress=False)"

    def waiting():
        return [path for path in Path("/proc").glob("[0-9]*") if command_line(path.name)[1:3] == [b"wait", job_id.encode()]]

    with subprocess.Popen([sys.executable, "-c", script], env=ENVIRONMENT) as python:
        until(waiting, "it waits")
        python.kill()
    until(lambda: not waiting(), "the command has ended", timeout_s=60)
    assert cluster.status(job_id)["state"] != "done"
    cluster("cancel", job_id)


def test_an_interrupt_just_as_the_job_has_become_durable_cancels_it(start_cluster, monkeypatch):
    cluster = start_cluster(2)

    def interrupted(process, *arguments, communicate=subprocess.Popen.communicate, **options):
        if "submit" not in process.args:
            return communicate(process, *arguments, **options)
        monkeypatch.undo()
        process.wait()
        raise KeyboardInterrupt

    monkeypatch.setattr(subprocess.Popen, "communicate", interrupted)
    with pytest.raises(KeyboardInterrupt):
        tw.trace(tw.rk4, JET, count=10_000, runtime=1000, step=1e-4, cluster=cluster.file, **QUIET)
    assert [job["state"] for job in cluster.status()["jobs"]] == ["cancelled"]


def test_netcdf_is_used_only_under_xarrays_lock(cluster, tmp_path, monkeypatch):
    """Whether or not two threads happen to meet in it."""
    box().to_netcdf(tmp_path / "a.nc")
    unlocked = []
    for name in ("open_store_variable", "prepare_variable"):

        def watched(*arguments, method=getattr(NetCDF4DataStore, name), **options):
            if NETCDF4_PYTHON_LOCK.acquire(blocking=False):
                NETCDF4_PYTHON_LOCK.release()
                unlocked.append(method.__name__)
            return method(*arguments, **options)

        monkeypatch.setattr(NetCDF4DataStore, name, watched)
    run = {"runtime": "1h", "step": "1h"} | QUIET
    first = tw.trace(tw.rk4, tmp_path / "a.nc", count=2, **run, cluster=cluster.file)
    tw.trace(tw.rk4, box(), continue_from=first, start="2020-01-01T01:00", **run)
    assert unlocked == []


def test_threads_trace_and_read_at_once(cluster, tmp_path):
    script = """import concurrent.futures, sys
import tidewright as tw, xarray as xr
from python_fields import QUIET, box

box().to_netcdf("a.nc")
run = {"count": 50, "runtime": "1h", "step": "1h"} | QUIET
there = tw.trace(tw.rk4, "a.nc", **run, cluster=sys.argv[1], out="there.nc")
job, fields = tw.Cluster(sys.argv[1]).job(there.tidewright_job), ["a.nc", box(), xr.open_dataset("a.nc", cache=False)]
other = xr.open_dataset("there.nc", cache=False)

def same(n):
    result = job.dataset() if n % 4 == 3 else tw.trace(tw.rk4, fields[n % 4], **run)
    return all((result.x.values == other.x.values).all() for _ in range(20))

with concurrent.futures.ThreadPoolExecutor(6) as pool:
    assert all(pool.map(same, range(100)))
"""
    command = [sys.executable, "-c", script, cluster.file]
    subprocess.run(command, env=ENVIRONMENT, cwd=tmp_path, timeout=PATIENCE_S, check=True)


@pytest.fixture
def children_ignored():
    """The system then keeps no child's status."""
    before = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    yield
    signal.signal(signal.SIGCHLD, before)


def test_a_failure_raises_though_sigchld_is_ignored(children_ignored, tmp_path):
    run = {"y": 5e5, "z": 50, "runtime": "1h", "step": "1h", "out": tmp_path / "a.nc"} | QUIET
    with tw.trace(tw.rk4, box(), x=5e5, **run) as result:
        assert result.x.values[0, -1] == 5e5 - 3600
    with pytest.raises(tw.BadInput, match="^seeds: [^\n]*$"):
        tw.trace(tw.rk4, box(), x=9e9, overwrite=True, **run)


def test_so_does_a_command_that_is_killed(children_ignored, tmp_path):
    job = write_job(tmp_path, time={"end": 1000.0, "step": 1e-5, "record_every": 100.0})  # it would take hours
    with pytest.raises(tw.TidewrightError, match="SIGCHLD"), started("reference", job) as process:
        process.kill()
