"""A cluster whose data folders lie together, and which never gets the same machines twice."""

import os
import subprocess
from pathlib import Path

from product import BINARY, free_ports, tidewright
from rig import Rig, kill, note_start, shell, stopped_unasked


class Allocations(Rig):
    def __init__(self, folder, nodes):
        super().__init__(folder, nodes)
        self.root = folder / "data"
        self.processes = {}
        self._library = folder / "allocations.so"
        shell("cc", "-O1", "-shared", "-fPIC", Path(__file__).with_suffix(".c"), "-o", self._library)

    def data(self, node):
        return self.root / str(node)

    def pid(self, node):
        return self.processes[node].pid

    def pids(self, nodes):
        return [self.pid(node) for node in nodes]

    def crashed_members(self):
        return stopped_unasked({member: (self.folder / f"{member}.log").read_text() for member in self.members})

    def _allocate(self, nodes):
        """Returns the option that names etcd's nodes."""
        self.nodes = list(range(nodes))
        self.addresses = {node: f"127.0.0.1:{port}" for node, port in enumerate(free_ports(nodes))}
        return ["--etcd", ",".join(self.addresses[node] for node in range(3 if nodes >= 3 else 1))]

    def _environment(self, harm):
        """See allocations.c."""
        return os.environ | {"LD_PRELOAD": str(self._library)} | {name: str(value) for name, value in harm.items()}

    def up(self):
        tidewright("init", "--cluster", self.file, *self._allocate(len(self.nodes)))
        self.start()
        tidewright("begin", "--cluster", self.file)

    def move(self, nodes, *options, expect=0, shared=True, **harm):
        before = self.nodes, self.addresses
        line = ["--cluster", self.file, *self._allocate(nodes), "--nodes", nodes, *options]
        line += ["--data", self.root] if shared else []
        done = tidewright("move", *line, expect=expect, env=self._environment(harm))
        if done.returncode != 0:
            self.nodes, self.addresses = before
        return done

    def node_line(self, node, file=None):
        address = self.addresses[node]
        line = ["node", "--cluster", file or self.file, "--data", self.data(node), "--threads", "1"]
        return [*line, "--listen", address, "--host", f"machine{address.partition(':')[2]}"]

    def start(self, nodes=None, **harm):
        for node in nodes or self.nodes:
            with open(self.folder / f"{node}.log", "a") as log:
                line = [BINARY, *self.node_line(node)]
                self.processes[node] = subprocess.Popen(line, stderr=log, env=self._environment(harm))
            note_start(self._started, self.pid(node), node)
        self.await_ready(nodes)

    def end_allocation(self):
        kill([process.pid for process in self.processes.values() if process.poll() is None])
        while self.processes:
            self.processes.popitem()[1].wait()

    def disown(self):
        """Returns the nodes' processes, which are now expected to end."""
        for node in self.processes:
            del self._started[next(each for each in reversed(self._started) if each.pid == self.pid(node))]
            (self.folder / f"{node}.log").rename(self.folder / f"disowned-{node}.log")
        processes, self.processes = self.processes, {}
        return list(processes.values())

    def close(self):
        self.end_allocation()
