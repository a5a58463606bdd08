"""A cluster of separate machines, as near as one kernel can make them. It needs root.

Each node has its own network namespace and address, and may have its own loop-mounted disk. They hang
on a bridge in one more namespace, so nothing touches the real network.
"""

import contextlib
import fcntl
import functools
import json
import os
import random
import shutil
import struct
import subprocess
import tempfile
from pathlib import Path

from clients import ANYWHERE, HUB
from product import BINARY, tidewright, until
from rig import Rig, frozen, is_running, kill, note_start, shell, stopped_unasked

PORT = 7000
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING_THE_LOG = 0x8004587D, 2


class Namespace:
    def __init__(self):
        # `cat` holds it open, and ends when we do.
        line = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        self.holder = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.holder.stdout.readline(), "cannot make a namespace"
        self.entrance = ["nsenter", f"--target={self.holder.pid}", "--net"]

    def script(self, text):
        return shell(*self.entrance, "sh", "-ec", text)

    def close(self):
        self.holder.communicate()


class Disk:
    """An ext4 image that writes nothing of its own accord for ten minutes."""

    def __init__(self, image, folder):
        self.image, self.folder = image, folder
        self.was_harmed = False  # under processes that ran on
        shell("truncate", "--size=512M", image)
        shell("mkfs.ext4", "-q", "-m0", image)
        self.mount()
        (folder / "lost+found").rmdir()

    def mount(self):
        shell("mount", "-o", "loop,commit=600,noauto_da_alloc", self.image, self.folder)

    def unmount(self):
        # Someone may be counting the copies on it.
        line = ["umount", self.folder]
        until(lambda: subprocess.run(line, capture_output=True, check=False).returncode == 0, "a disk is free")

    def restart(self):
        """On a copy of the image: any mount namespace made meanwhile keeps the old file system alive."""
        self.unmount()
        copy = self.image.with_suffix(".copy")
        shell("cp", "--sparse=always", self.image, copy)
        copy.replace(self.image)
        self.mount()

    def die(self):
        self.was_harmed = True
        self.lose_power()

    def lose_power(self):
        """Drops what was not synced, and fails every call from now on."""
        folder = os.open(self.folder, os.O_RDONLY)
        try:
            fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING_THE_LOG))
        finally:
            os.close(folder)

    def fill(self):
        """To the last block, as another program might."""
        self.was_harmed = True
        with open(self.folder / "ballast", "ab") as ballast:
            for size in (2**power for power in range(29, 11, -1)):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(ballast.fileno(), os.fstat(ballast.fileno()).st_size, size)

    def make_room(self):
        (self.folder / "ballast").unlink()


@functools.cache
def lacking():
    """Why machines cannot be made here; None if they can."""
    if os.geteuid() != 0:
        return "needs root"
    for tool in ("unshare", "nsenter", "ip", "nft", "mkfs.ext4"):
        if not shutil.which(tool):
            return f"needs {tool}"
    with tempfile.TemporaryDirectory() as folder:
        (Path(folder) / "disk").mkdir()
        try:
            shell("unshare", "--net", "sh", "-ec", "ip link add type veth; ip link add type bridge; nft add table ip t")
            Disk(Path(folder) / "image", Path(folder) / "disk").unmount()
        except AssertionError as refusal:
            return f"needs network namespaces, nftables and loop devices: {refusal}"
    return None


class Machines(Rig):
    """Made by `init` and `node`. Some of the nodes also run etcd."""

    def __init__(self, folder, nodes, with_disks=False, options_of=lambda node: ["--threads", "1"], members=3):
        super().__init__(folder, nodes)
        self.addresses = {node: f"{self.ip(node)}:{PORT}" for node in self.nodes}
        self.members = range(members)
        self.etcd_nodes = [member * nodes // members for member in self.members]
        self.rotten = set()  # nodes in whose member's files bits were flipped
        self.disks = {}
        self._with_disks = with_disks
        self._options_of = options_of
        self._processes = {}
        self._spaces = {}

    @staticmethod
    def ip(node):
        return f"198.18.{node // 250}.{node % 250 + 1}"

    def up(self):
        hub = self._spaces[HUB] = Namespace()
        hub.script("ip link set lo up; ip link add hub up type bridge; ip address add 198.18.0.254/16 dev hub")
        for node in self.nodes:
            space = self._spaces[node] = Namespace()
            hub.script(f"ip link add to{node} up master hub type veth peer name wire netns {space.holder.pid}")
            space.script(f"ip link set lo up; ip link set wire up; ip address add {self.ip(node)}/16 dev wire")
            self.data(node).mkdir(parents=True)
            if self._with_disks:
                self.disks[node] = Disk(self.data(node).with_name("image"), self.data(node))
        tidewright("init", "--cluster", self.file, "--etcd", ",".join(self.addresses[node] for node in self.etcd_nodes))
        self.start(self.nodes)
        self.await_ready()
        shell(*self.entrance(), BINARY, "begin", "--cluster", self.file)
        self.await_etcd()

    def entrance(self, place=HUB):
        return self._spaces[random.choice([HUB, *self.nodes]) if place == ANYWHERE else place].entrance

    def node_line(self, node):
        line = [*self._spaces[node].entrance, BINARY, "node", "--cluster", self.file, *self._options_of(node)]
        return [*line, "--data", self.data(node), "--listen", self.addresses[node]]

    def start(self, nodes):
        for node in nodes:
            with open(self.data(node).with_name("log"), "a") as log:
                environment = os.environ | self.node_environment
                self._processes[node] = subprocess.Popen(self.node_line(node), stdout=log, stderr=log, env=environment)
            note_start(self._started, self.pid(node), node)

    def pid(self, node):
        return self._processes[node].pid

    def pids(self, nodes):
        """Of those nodes, and of the etcd members that they have started."""
        pids = [self.pid(node) for node in nodes if self._processes[node].poll() is None]
        for node in nodes:
            with contextlib.suppress(OSError, ValueError):
                pid = int((self.data(node) / "etcd/pid").read_text())
                if is_running(pid) and str(self.data(node)) in Path(f"/proc/{pid}/cmdline").read_text():
                    pids.append(pid)
        return pids

    def crashed_members(self):
        """On a dead, full or rotten disk, etcd is right to stop."""
        logs = {
            member: self.data(node).with_name("log").read_text()
            for member, node in enumerate(self.etcd_nodes)
            if not (node in self.disks and self.disks[node].was_harmed) and node not in self.rotten
        }
        return stopped_unasked(logs)

    def cut_power(self, nodes):
        """The machines stay off, with their disks as they will find them."""
        pids = self.pids(nodes)
        with frozen(pids):
            for node in nodes:
                self.disks[node].lose_power()
            kill(pids)
        for node in nodes:
            self.disks[node].restart()

    @contextlib.contextmanager
    def unplugged(self, nodes):
        """Nothing leaves them, not even the resets of a killed process. They return with no connections."""
        for node in nodes:
            self._spaces[node].script("ip link set wire down")
        try:
            yield
        finally:
            for node in nodes:
                self._spaces[node].script("ss --kill --tcp >/dev/null; ip link set wire up")

    def block(self, pairs, verdict="drop", only=""):
        """Replaces all rules. For each (a, b), what a sends does not reach b. `only` narrows that, in nft's words."""
        for node in self.nodes:
            senders = ", ".join({self.ip(a) for a, b in pairs if b == node and a != b})
            rule = f"ip saddr {{ {senders} }} meta l4proto tcp {only} counter {verdict};" if senders else ""
            rules = f"flush ruleset\ntable ip faults {{ chain in {{ type filter hook input priority 0; {rule} }}; }}\n"
            shell(*self._spaces[node].entrance, "nft", "-f", "-", input=rules)

    def throttle(self, rate, nodes=None):
        """What each node may send, in all."""
        for node in nodes or self.nodes:
            self._spaces[node].script(f"tc qdisc replace dev wire root tbf rate {rate} burst 32k latency 100ms")

    def heal(self):
        self.block([])

    def packets_blocked(self):
        """By the present rules."""
        listings = [json.loads(self._spaces[node].script("nft -j list ruleset"))["nftables"] for node in self.nodes]
        rules = [entry["rule"] for listing in listings for entry in listing if "rule" in entry]
        return sum(part["counter"]["packets"] for rule in rules for part in rule["expr"] if "counter" in part)

    def close(self):
        kill(self.pids(self._processes))
        for process in self._processes.values():
            process.wait()
        for disk in self.disks.values():
            disk.unmount()
        for space in self._spaces.values():
            space.close()


def one_way(senders, receivers):
    return [(a, b) for a in senders for b in receivers]


def apart(*sides):
    return [pair for one in sides for other in sides if one is not other for pair in one_way(one, other)]
