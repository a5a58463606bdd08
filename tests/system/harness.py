"""Drives the real binary as a user would: commands, job files and local clusters."""

import json
import os
import re
import subprocess
import time
import tomllib
from pathlib import Path

import pytest
import tomli_w

ROOT = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("TIDEWRIGHT_BIN", ROOT / "build/bin/tidewright")).resolve()
WORKLOADS = ("gyre", "jet", "plume", "vortices")

# Far beyond what anything here needs, even on two busy cores: it only turns a hang into a failure.
PATIENCE_S = 300


def tidewright(*arguments, expect=0, env=None, cwd=None, timeout_s=PATIENCE_S):
    """Runs one command, and checks its exit code unless `expect` is None."""
    command = [str(part) for part in (BINARY, *arguments)]
    done = subprocess.run(
        command,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        env=os.environ | (env or {}),
        cwd=cwd,
        timeout=timeout_s,
        check=False,
    )
    assert expect in (None, done.returncode), f"{' '.join(command)}: exit {done.returncode}\n{done.stderr}"
    return done


def until(condition, what, timeout_s=PATIENCE_S):
    """Returns the first true value of `condition()`."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.05)
    return value


def command_line(pid):
    """Its arguments; none if the process has ended."""
    try:
        return Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[:-1]
    except OSError:
        return []


def shared_path(relative):
    """Something in the folder of data that is not part of the repository. Skips the test without it."""
    path = Path(os.environ.get("TIDEWRIGHT_SHARED", ROOT.parent / "shared")) / relative
    if not path.exists():
        pytest.skip(f"{path} is not there")
    return path


def write_job(folder, workload="gyre", *, name=None, code=None, **sections):
    """Writes a small version of a public workload: 1,000 particles take 200 steps.

    Each keyword is a section whose keys are merged in; None removes a key. `code` is a physics file's
    text. Returns the path of the job file.
    """
    job = tomllib.loads((ROOT / f"bench/workloads/{workload}.toml").read_text())
    job["name"] = name = name or workload
    job["field"]["cells"] = [256, 128] if workload == "gyre" else [64, 64, 64]
    job["time"] |= {"end": 2.0, "step": 0.01, "record_every": 0.1}
    job["particles"]["count"] = 1000
    if code:
        (folder / f"{name}.cpp").write_text(code)
        job["physics"] = {"source": f"{name}.cpp"}
    for section, keys in sections.items():
        job[section] = {key: value for key, value in (job.get(section, {}) | keys).items() if value is not None}
    path = folder / f"{name}.toml"
    path.write_text(tomli_w.dumps(job))
    return path


class Reference:
    """The single-machine run of a job: what `read` must print, and the digest."""

    def __init__(self, job_file, *arguments):
        done = tidewright("reference", job_file, *arguments)
        self.csv = done.stdout
        self.digest = re.search(r"^digest (\w+)$", done.stderr, re.MULTILINE)[1]


def tracks(csv):
    """The lines that `read` printed, by trajectory."""
    lines = {}
    for line in csv.splitlines()[1:]:
        lines.setdefault(int(line.partition(",")[0]), []).append(line)
    return lines


class Cluster:
    """A local cluster in a folder. Calling it runs a client command."""

    def __init__(self, folder):
        self.folder = folder
        self.file = folder / "cluster.toml"

    def __call__(self, *arguments, **options):
        return tidewright(*arguments, "--cluster", self.file, **options)

    def up(self, nodes=None, threads=None, field_memory=None, env=None, cache_disk=None, particle_memory=None):
        given = {"--nodes": nodes, "--threads": threads, "--field-memory": field_memory, "--cache-disk": cache_disk}
        given["--particle-memory"] = particle_memory
        options = [part for option in given.items() if option[1] is not None for part in option]
        tidewright("up", "--dir", self.folder, *options, env=env)
        return self

    def begin(self):
        """After `init`, once nodes have been started."""
        until(lambda: self("begin", expect=None).returncode == 0, "the cluster has begun")
        return self

    def down(self):
        tidewright("down", "--dir", self.folder)

    def node_folder(self, node):
        return self.folder / "nodes" / str(node)

    def pid(self, node):
        return int((self.node_folder(node) / "pid").read_text())

    def pids(self):
        return [self.pid(node) for node in range(len(list(self.folder.glob("nodes/*/pid"))))]

    def etcd_pids(self):
        return [int(path.read_text()) for path in self.folder.glob("etcd/*/pid")]

    def submit(self, job_file, *arguments):
        return self("submit", job_file, *arguments).stdout.strip()

    def status(self, *job_id):
        return json.loads(self("status", *job_id, "--json").stdout)

    def wait(self, job_id):
        """Returns the status of the job, which must get done."""
        self("wait", job_id, "--timeout", PATIENCE_S - 10)
        return self.status(job_id)

    def read(self, job_id, *arguments):
        return self("read", job_id, *arguments).stdout

    def trace(self, job_file, *arguments):
        """Submits a job, waits until it is done, and returns its id."""
        job_id = self.submit(job_file, *arguments)
        self.wait(job_id)
        return job_id

    def log_tails(self, lines=15):
        logs = sorted(self.folder.glob("nodes/*/log"))[:8]
        return "\n".join(
            f"{log}:\n" + "\n".join(log.read_text(errors="replace").splitlines()[-lines:]) for log in logs
        )


def write_drifters(folder, workload="jet", **sections):
    """A job with the physics in drifters.cpp."""
    physics = {"parameters": {"spread": 0.02, "far_share": 0.01}}
    code = Path(__file__).with_name("drifters.cpp").read_text()
    return write_job(folder, workload, name="drifters", code=code, physics=physics, **sections)


class GatedJob:
    """A job that stores its first leg, and then needs minutes unless it is let through.

    It lets a test act on a running job without a race. With a thread for each particle it would need only a
    second, unless the 500 steps of its last leg each take `last_leg_us`.
    """

    def __init__(self, folder, name="gated", last_leg_us=100):
        self._gate = folder / f"{name}.gate"
        self.file = write_job(
            folder,
            "jet",
            name=name,
            code=Path(__file__).with_name("gated.cpp").read_text(),
            physics={"parameters": {"gate": str(self._gate), "last_leg_us": last_leg_us}},
            time={"step": 0.0005, "record_every": 0.05},
            tuning={"leg_steps": 500, "shard_size": 100},
        )

    def start(self, cluster):
        """Returns the job's id, once its first leg is stored."""
        job_id = cluster.submit(self.file)
        until(lambda: cluster.status(job_id)["stored_until"] >= 0.25, "the first leg is stored")
        return job_id

    def let_through(self):
        self._gate.touch()

    def hold_back(self):
        self._gate.unlink()

    def reference(self):
        return Reference(self.file, "--set", 'physics.parameters.gate="/"')
