"""A cluster to do harm to. Nodes are numbered as their folders are, which need not be as `status` does."""

import contextlib
import json
import math
import os
import re
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from clients import HUB
from product import BINARY, tidewright, until

ETCD_STOPPED = re.compile(r"etcd member, process (\d+), has stopped")
_told_to_end = set()  # the present rig's processes that were running when the test ended them


def shell(*line, **options):
    done = subprocess.run([str(part) for part in line], capture_output=True, text=True, check=False, **options)
    assert done.returncode == 0, f"{line}: {done.stderr}"
    return done.stdout


def send(pids, number):
    if number in (signal.SIGKILL, signal.SIGTERM):
        _told_to_end.update(filter(Process.is_running, map(Process.of, pids)))
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Process(NamedTuple):
    """A pid alone does not name one: on a busy machine, pids come round within a test."""

    pid: int
    started: int | None  # in ticks since boot; None if it had ended when it was looked up

    @classmethod
    def of(cls, pid):
        try:
            stat = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
        except OSError:
            return cls(pid, None)
        # The first thread is a zombie while the others still run. One that is being reaped shows X, or no threads.
        has_ended = int(stat[17]) <= (1 if stat[0] in (b"Z", b"X") else 0)
        return cls(pid, None if has_ended else int(stat[19]))

    def is_running(self):
        return self.started is not None and self == Process.of(self.pid)


def is_running(pid):
    return Process.of(pid).started is not None


def note_start(names_by_process, pid, name):
    """It may have been noted before, and may have ended by now."""
    process = Process.of(pid)
    if process.started is not None or all((old.pid, its) != (pid, name) for old, its in names_by_process.items()):
        names_by_process[process] = name


def ended_unasked(names_by_process):
    return [name for each, name in names_by_process.items() if each not in _told_to_end and not each.is_running()]


def stopped_unasked(logs_by_member):
    """The members of etcd that their nodes have seen stop, once for each time that no test had ended them."""
    asked = Counter(process.pid for process in set(_told_to_end))
    stops = {member: Counter(map(int, ETCD_STOPPED.findall(log))) for member, log in logs_by_member.items()}
    return [member for member, pids in stops.items() for _ in (pids - asked).elements()]


def kill(pids):
    send(pids, signal.SIGKILL)
    until(lambda: not any(map(is_running, pids)), "the killed processes are gone")


@contextlib.contextmanager
def frozen(pids):
    send(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        send(pids, signal.SIGCONT)


@contextlib.contextmanager
def repeating(action):
    """Calls `action` over and over on another thread, for as long as the block runs."""
    over = threading.Event()

    def repeat():
        while not over.is_set():
            action()

    with ThreadPoolExecutor(1) as pool:
        task = pool.submit(repeat)
        try:
            yield
        finally:
            over.set()
    task.result()  # a fault that broke off must not pass for one that was survived


def slowed(pids):
    """They run for a tenth of the time."""

    def stutter():
        with frozen(pids):
            time.sleep(0.09)
        time.sleep(0.01)

    return repeating(stutter)


def copy_folder(source, target):
    shell("cp", "-a", "--sparse=always", f"{source}/.", target)


def empty_folder(folder):
    for entry in folder.iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()


class Rig:
    """What a cluster made by `up` and one made of separate machines have in common."""

    def __init__(self, folder, nodes):
        self.folder = folder
        self.file = folder / "cluster.toml"
        self.nodes = list(range(nodes))
        self.members = range(3)  # of etcd
        self.addresses = {}
        self._started = {}  # every node process so far, with its node
        _told_to_end.clear()
        self.orders = folder / "tamper"
        self.orders.mkdir()
        shell("cc", "-O1", "-shared", "-fPIC", Path(__file__).with_name("tamper.c"), "-o", self.orders / "tamper.so")
        self.node_environment = {"LD_PRELOAD": str(self.orders / "tamper.so"), "TAMPER": str(self.orders)}

    def entrance(self, place=HUB):
        """What goes before a client's command line."""
        return []

    def command(self, *arguments, place=HUB):
        return [str(part) for part in (*self.entrance(place), BINARY, *arguments, "--cluster", self.file)]

    def call(self, *arguments):
        return subprocess.run(self.command(*arguments), capture_output=True, text=True, check=False)

    def data(self, node):
        return self.folder / "nodes" / str(node) / "data"

    def all_data(self):
        return [self.data(node) for node in self.nodes]

    def count_in_logs(self, pattern):
        """By node."""
        logs = {node: self.data(node).with_name("log").read_text() for node in self.nodes}
        return Counter({node: len(re.findall(pattern, log)) for node, log in logs.items()})

    def workers(self, nodes):
        """The processes in which those nodes run physics."""
        parents, found = {self.pid(node) for node in nodes}, []
        for process in Path("/proc").glob("[0-9]*"):  # a deeper glob raises if a process ends under it
            with contextlib.suppress(OSError, ValueError):
                pid, name, state, parent = (process / "stat").read_text().split()[:4]
                if name == "(physics-worker)" and state != "Z" and int(parent) in parents:
                    found.append(int(pid))
        return found

    def tamper(self, nodes, order, text=""):
        """See tamper.c. With None for `text`, takes the order back."""
        for node in nodes:
            file = self.orders / f"{self.pid(node)}.{order}"
            file.unlink() if text is None else file.write_text(str(text))

    def tampered_with(self, node):
        return (self.orders / f"{self.pid(node)}.hit").exists()

    def stopped_by_themselves(self):
        """The nodes and members of etcd that have crashed, even if they were started again.

        Recovery would hide them from the judge.
        """
        return ended_unasked(self._started) + [f"etcd {member}" for member in self.crashed_members()]

    def status(self):
        """The cluster's status, with each entry's `node` added; None without an answer."""
        done = self.call("status", "--json")
        if done.returncode != 0:
            return None
        status = json.loads(done.stdout)
        numbers = {address: node for node, address in self.addresses.items()}
        for entry in status["nodes"]:
            entry["node"] = numbers[entry["address"]]
        return status

    def await_ready(self, nodes=None):
        def ready():
            status = self.status()
            return status and {entry["node"] for entry in status["nodes"] if entry["ready"]} >= set(nodes or self.nodes)

        until(ready, "the nodes are ready")

    def in_role(self, role):
        """The nodes that have a role just now. Every node steps particles, and is a gateway."""
        status = until(lambda: (now := self.status()) and now["coordinator"] is not None and now, "one coordinates")
        entries, coordinator = status["nodes"], status["coordinator"]
        others = [entry for entry in entries if entry["id"] != coordinator and entry["ready"]]
        size = math.ceil(math.sqrt(len(entries)))
        own_group = coordinator // size
        choose = {
            "coordinator": lambda: [entries[coordinator]],
            "home": lambda: [max(others, key=lambda entry: (entry["homes"], entry["held_bytes"]))],
            "holder": lambda: [max(others, key=lambda entry: (-entry["homes"], entry["held_bytes"]))],
            "gateway": lambda: [max(others, key=lambda entry: (-entry["held_bytes"], entry["seconds"]["stepping"]))],
            "coordinators_group": lambda: entries[own_group * size :][:size],
            "other_group": lambda: entries[size if own_group == 0 else 0 :][:size],
        }
        return [entry["node"] for entry in choose[role]()]

    def etcd(self, member, *arguments, given=None):
        """What etcdctl says of one member; None if it fails."""
        cluster = tomllib.loads(self.file.read_text())
        options = []
        for option, secret in {"cacert": "certificate", "cert": "certificate", "key": "private_key"}.items():
            if not (file := self.folder / f"etcdctl-{secret}.pem").exists():
                file.write_text(cluster["credentials"][secret])
            options.append(f"--{option}={file}")
        endpoint = f"--endpoints=https://{cluster['etcd'][member]['client']}"
        line = [*self.entrance(), "etcdctl", *options, endpoint, "-w", "json", *arguments]
        environment = os.environ | {"ETCDCTL_API": "3"}
        done = subprocess.run(line, input=given, capture_output=True, text=True, check=False, env=environment)
        return json.loads(done.stdout) if done.returncode == 0 else None

    def etcd_leader(self):
        def leaders():
            answers = {member: self.etcd(member, "endpoint", "status") for member in self.members}
            statuses = {member: answer[0]["Status"] for member, answer in answers.items() if answer}
            return [member for member, says in statuses.items() if says.get("leader") == says["header"]["member_id"]]

        return until(leaders, "etcd has a leader")[0]

    def await_etcd(self):
        # A learner refuses to read.
        until(lambda: all(self.etcd(member, "get", "anything") for member in self.members), "all of etcd votes")

    def save_logs(self, target):
        for log in [*self.folder.glob("*.log"), *self.folder.glob("*/*/log"), *self.folder.glob("*/*/data/etcd/log")]:
            with contextlib.suppress(OSError):
                shutil.copy(log, target / "-".join(log.relative_to(self.folder).parts))


class LocalRig(Rig):
    """Made by `up`. Its etcd members are processes of their own."""

    def __init__(self, folder, nodes, threads=1):
        super().__init__(folder, nodes)
        self.threads = threads
        self._etcd_started = {}

    def crashed_members(self):
        return ended_unasked(self._etcd_started)

    def up(self, nodes=None):
        """Starts whatever is not running."""
        self.nodes = list(range(nodes or len(self.nodes)))
        options = ("--nodes", len(self.nodes), "--threads", self.threads)
        tidewright("up", "--dir", self.folder, *options, env=self.node_environment)
        for member, pid in enumerate(self.etcd_pids(range(3))):
            note_start(self._etcd_started, pid, member)
        for node in self.nodes:
            note_start(self._started, self.pid(node), node)
            line = Path(f"/proc/{self.pid(node)}/cmdline").read_text().split("\0")
            self.addresses[node] = line[line.index("--listen") + 1]

    def down(self):
        _told_to_end.update(filter(Process.is_running, self._started | self._etcd_started))
        if self.file.exists():
            tidewright("down", "--dir", self.folder)

    def pid(self, node):
        return int((self.folder / "nodes" / str(node) / "pid").read_text())

    def pids(self, nodes):
        return self._own(map(self.pid, nodes))

    def _own(self, pids):
        """A file outlives its process, whose pid may by now be that of another test's node, or of a thread of it."""

        def is_anothers(pid):
            with contextlib.suppress(OSError):
                line = Path(f"/proc/{pid}/cmdline").read_bytes()
                return line and bytes(self.folder.resolve()) + b"/" not in line
            return False

        return [pid for pid in pids if not is_anothers(pid)]

    def etcd_pids(self, members):
        return self._own(int((self.folder / "etcd" / str(member) / "pid").read_text()) for member in members)

    def etcd_data(self, member):
        return self.folder / "etcd" / str(member) / "data"

    def close(self):
        self.down()
