"""A local cluster, driven and measured from outside."""

import contextlib
import json
import os
import random
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BINARY = Path(os.environ.get("TIDEWRIGHT_BIN", ROOT / "build/bin/tidewright"))


def tidewright(*arguments, **how):
    done = subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, check=False, **how)
    if done.returncode != 0:
        raise SystemExit(f"tidewright {arguments[0]} failed: {done.stderr[-2000:]}")
    return done.stdout


def children_of(pid):
    return [child for file in Path(f"/proc/{pid}/task").glob("*/children") for child in file.read_text().split()]


def cpu_s(pid):
    """Its own, and that of its workers and helpers, living or not. A process that has ended has none."""
    try:
        ticks = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:15]
        return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK") + sum(map(cpu_s, children_of(pid)))
    except OSError:  # it has ended, or one of its threads has
        return cpu_s(pid) if Path(f"/proc/{pid}").exists() else 0


def memory_kib(pid, kind):
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return int(status[kind].split()[0])


@dataclass
class Job:
    file: Path
    settings: list[str]
    id: str | None = None

    def arguments(self):
        return [self.file, *(part for setting in self.settings for part in ("--set", setting))]


class Cluster:
    def __init__(self, folder, nodes, threads, field_memory, particle_memory=None):
        self.folder, self.nodes = folder, nodes
        self.options = ["--nodes", nodes, "--threads", threads, "--field-memory", field_memory]
        self.options += ["--particle-memory", particle_memory] if particle_memory else []
        self.up_s, self.most_sockets, self.children_kib = None, 0, [0] * nodes

    def __enter__(self):
        began = time.monotonic()
        try:
            tidewright("up", "--dir", self.folder, *self.options)
        except BaseException:
            self.__exit__()
            raise
        self.up_s = time.monotonic() - began
        return self

    def __exit__(self, *_):
        tidewright("down", "--dir", self.folder)

    def call(self, command, *arguments, **how):
        return tidewright(command, "--cluster", self.folder / "cluster.toml", *arguments, **how)

    def pid(self, node):
        return int((self.folder / f"nodes/{node}/pid").read_text())

    def cpu_s(self):
        return sum(cpu_s(self.pid(node)) for node in range(self.nodes))

    def trace(self, job, by_leg=False):
        """Returns the seconds from before `submit` to the end of `wait`."""
        began = time.monotonic()
        job.id = self.call("submit", *job.arguments()).strip()
        if by_leg:
            self.print_progress(job, began)
        self.call("wait", job.id, "--timeout", os.environ.get("TIDEWRIGHT_BENCH_TIMEOUT_S", 1800))
        return time.monotonic() - began

    def print_progress(self, job, began):
        first, stored = self.traffic(), None
        while (status := self.status(job))["state"] in ("queued", "running"):
            if stored != (stored := status["stored_until"]):
                counts = " ".join(f"{kind}={count - first[kind]:.2f}" for kind, count in self.traffic().items())
                print(f"stored_until={stored} seconds={time.monotonic() - began:.2f} {counts}", flush=True)
            time.sleep(0.1)

    def traffic(self):
        """Gigabytes so far. Those that a node's children read count as its own."""
        line = next(line for line in Path("/proc/self/net/dev").read_text().splitlines() if line.split()[0] == "lo:")
        read = 0
        for node in range(self.nodes):
            with contextlib.suppress(OSError):  # killed by a fault
                pid = self.pid(node)
                read += sum(int(Path(f"/proc/{each}/io").read_text().split()[1]) for each in (pid, *children_of(pid)))
        return {"wire_gb": int(line.split()[1]) / 1e9, "read_gb": read / 1e9}

    def gather_logs(self, file):
        logs = {node: (self.folder / f"nodes/{node}/log").read_text() for node in range(self.nodes)}
        file.write_text("".join(sorted(f"{line} [{node}]\n" for node, log in logs.items() for line in log.splitlines())))

    def status(self, job):
        return json.loads(self.call("status", job.id, "--json"))

    def check(self, job, trajectories):
        """Compares a sample with the single-machine run, and checks every stored copy."""
        first = random.randrange(max(trajectories - 16, 1))
        ids = ["--ids", f"{first}:{min(first + 16, trajectories)}"]
        if self.call("read", job.id, *ids) != tidewright("reference", *job.arguments(), *ids):
            raise SystemExit(f"WRONG ANSWER for {ids[1]} of {job}")
        self.call("verify", job.id)

    def time_spent(self):
        """Seconds of the average node, by its own account."""
        spent = [node["seconds"] for node in json.loads(self.call("status", "--json"))["nodes"]]
        return {kind: sum(node[kind] for node in spent) / len(spent) for kind in ("stepping", "loading", "messaging", "storing")}

    def control_messages(self):
        """For each node, those that it has sent and received. The baseline commit does not count them."""
        return [node.get("control_messages", 0) for node in json.loads(self.call("status", "--json"))["nodes"]]

    def control_rate_since(self, before, seconds):
        """Messages a second at the busiest node."""
        return max(now - then for now, then in zip(self.control_messages(), before)) / seconds

    def idle_costs(self, seconds):
        """What the nodes and etcd use while there is no job."""

        def all_cpu_s():
            return sum(cpu_s(int(file.read_text())) for file in self.folder.rglob("pid"))

        messages, began, used_s = self.control_messages(), time.monotonic(), all_cpu_s()
        time.sleep(seconds)
        took = time.monotonic() - began
        return {"idle_cores": (all_cpu_s() - used_s) / took, "idle_control_per_s": self.control_rate_since(messages, took)}

    def last_stored_at(self):
        """When a chunk was last written, by the calendar. Ask before spare copies begin, 3 s after the job."""
        return max(file.stat().st_mtime for file in self.folder.glob("nodes/*/data/*.chunks"))

    def disk_gb(self):
        """Of all copies. Ask before spare copies begin."""
        return sum(file.stat().st_size for file in self.folder.glob("nodes/*/data/*.chunks")) / 1e9

    def sample(self):
        for node in range(self.nodes):
            with contextlib.suppress(OSError, KeyError):  # killed by a fault
                sockets = sum(file.is_socket() for file in Path(f"/proc/{self.pid(node)}/fd").iterdir())
                self.most_sockets = max(self.most_sockets, sockets)
                children_kib = sum(memory_kib(child, "RssAnon") for child in children_of(self.pid(node)))
                self.children_kib[node] = max(self.children_kib[node], children_kib)

    @contextlib.contextmanager
    def watching(self):
        """Samples sockets, and the memory of workers and helpers. The system keeps no peak of those for us."""
        over = threading.Event()

        def watch():
            while not over.wait(min(self.nodes / 8, 5)):
                self.sample()

        watcher = threading.Thread(target=watch)
        watcher.start()
        try:
            yield
        finally:
            over.set()
            watcher.join()
        self.sample()

    def usage(self):
        """What the operating system has counted for the nodes that are alive. It includes their children."""
        peak_kib = used_s = 0
        for node in range(self.nodes):
            with contextlib.suppress(OSError, KeyError):
                peak_kib = max(peak_kib, memory_kib(self.pid(node), "VmHWM") + self.children_kib[node])
                used_s += cpu_s(self.pid(node))
        return {"peak_mib": peak_kib / 1024, "sockets": self.most_sockets, "cpu_s": used_s}
