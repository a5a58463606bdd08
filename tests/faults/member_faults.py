"""Faults that aim at etcd's members and their folders, for a soak on separate machines."""

import os
import re
import shutil
import subprocess

from nemesis import OfProcesses
from product import PATIENCE_S, Cluster, until
from rig import frozen, kill

STARTS = r"etcd member \d (rejoins|starts)"


def swap(one, other):
    aside = shutil.move(one, one.with_name("aside"))
    shutil.move(other, one)
    shutil.move(aside, other)


def flip_bits(data, dice):
    """A few bits among the entries in etcd's database and its log, and a few anywhere in their written part."""
    for file in sorted([*data.glob("member/snap/*"), *data.glob("member/wal/*.wal")]):
        content = file.read_bytes().rstrip(b"\0")
        entries = [found.start() + dice.randrange(100) for found in re.finditer(rb"(jobs|data)/", content)]
        places = dice.sample(entries, min(3, len(entries))) + [dice.randrange(len(content) + 1) for _ in range(3)]
        if file.name != "db" and dice.random() < 0.7:
            continue  # a member with a damaged log is simply taken to be behind
        with open(file, "r+b", buffering=0) as written:
            for at in filter(lambda at, size=len(content): at < size, places):
                os.pwrite(written.fileno(), bytes([content[at] ^ 1 << dice.randrange(8)]), at)


class OfMembers(OfProcesses):
    """Each harm is healed before the next, and none takes more disks than etcd is promised to survive."""

    def __init__(self, rig, clients, seed):
        super().__init__(rig, clients, seed)
        self.nodes = rig.etcd_nodes
        self.untried = self.own_harms()
        other = Cluster(rig.folder / "other").up(2, 1)
        other.down()
        self.foreign = other.folder / "etcd/0"
        # The cluster is founded once more, before it has any job.
        kill(rig.pids(rig.nodes))
        self.earlier = {node: shutil.move(self.folder(node), rig.folder / f"earlier{node}") for node in self.nodes}
        rig.start(rig.nodes)
        rig.await_etcd()
        rig.await_ready()

    def own_harms(self):
        return [self.empty, self.swap_two, self.bring_foreign, self.bring_earlier, self.rot, self.harm_rejoining]

    def harms(self):
        return [*self.own_harms(), self.harm_rejoining, self.crash, self.pause, self.cut_power, self.cut_all_power]

    def strike(self):
        harm = self.dice.choice(self.harms() if self.dice.random() < 0.3 or not self.untried else self.untried)
        harm()
        self.await_health()
        self.untried = [each for each in self.untried if each != harm]

    def await_health(self):
        def agree():
            answer = self.rig.etcd(0, "get", "anything")
            revision = answer and f"--rev={answer['header']['revision']}"
            hashes = [answer and self.rig.etcd(m, "endpoint", "hashkv", revision) for m in self.rig.members]
            return all(hashes) and len({each[0]["HashKV"]["hash"] for each in hashes}) == 1

        self.rig.await_etcd()
        until(agree, "the members hold the same")
        self.rig.await_etcd()

    def folder(self, node):
        return self.rig.data(node) / "etcd"

    def minority(self):
        return self.dice.sample(self.nodes, self.dice.randint(1, len(self.nodes) // 2))

    def with_the_rest(self, nodes):
        """Half the time all the members stop, so that the harmed ones find no quorum."""
        return self.dice.choice([nodes, self.nodes])

    def assert_refused(self, node):
        ended = subprocess.run(self.rig.node_line(node), capture_output=True, text=True, timeout=PATIENCE_S, check=False)
        assert ended.returncode == 2 and str(self.folder(node)) in ended.stderr, ended.stderr

    def empty(self):
        stopped = self.with_the_rest(nodes := self.minority())
        with self.fault(f"kill {stopped}, and empty the members of {nodes}"):
            kill(self.rig.pids(stopped))
            for node in nodes:
                shutil.rmtree(self.folder(node))
        self.restart(stopped)

    def swap_two(self):
        stopped = self.with_the_rest(pair := self.dice.sample(self.nodes, 2))
        with self.fault(f"kill {stopped}, and swap the members of {pair}"):
            kill(self.rig.pids(stopped))
            swap(*map(self.folder, pair))
            self.restart([node for node in stopped if node not in pair])
            for node in pair:
                self.assert_refused(node)
            swap(*map(self.folder, pair))
        self.restart(pair)

    def bring_foreign(self):
        stopped = self.with_the_rest([node := self.dice.choice(self.nodes)])
        with self.fault(f"kill {stopped}, and give {node} another cluster's folder"):
            kill(self.rig.pids(stopped))
            swap(self.foreign, self.folder(node))
            self.restart([other for other in stopped if other != node])
            self.assert_refused(node)
            swap(self.foreign, self.folder(node))
        self.restart([node])

    def bring_earlier(self):
        stopped = self.with_the_rest([node := self.dice.choice(self.nodes)])
        with self.fault(f"kill {stopped}, and give {node} a folder of an earlier founding"):
            kill(self.rig.pids(stopped))
            swap(self.earlier[node], self.folder(node))
            told = self.rig.count_in_logs("another founding")[node]
            self.restart(stopped)
            until(lambda: self.rig.count_in_logs("another founding")[node] > told, "the node names the folder")
            self.hold()
            kill(self.rig.pids([node]))
            swap(self.earlier[node], self.folder(node))
        self.restart([node])

    def rot(self):
        """The leader's files are the ones that are copied. After a stop of all, they are started as they are."""
        node = self.dice.choice([self.nodes[self.rig.etcd_leader()], self.dice.choice(self.nodes)])
        stopped = self.with_the_rest([self.dice.choice([other for other in self.nodes if other != node])])
        self.rig.rotten.add(node)
        with self.fault(f"flip bits in the member of {node}, and kill {stopped}"), frozen(self.rig.pids(self.nodes)):
            flip_bits(self.folder(node) / "data", self.dice)
            kill(self.rig.pids(stopped))
        self.restart(stopped)
        # Damage that nothing has read yet must not meet the next harm.
        self.await_health()
        kill(self.rig.pids([node]))
        self.restart([node])

    def harm_rejoining(self):
        node, other = self.dice.sample(self.nodes, 2)
        stopped, emptied = self.dice.choice([[node], [other], [node, other], self.nodes]), self.dice.random() < 0.5
        with self.fault(f"kill {stopped} while {node} rejoins" + f", and empty the member of {stopped[-1]}" * emptied):
            kill(self.rig.pids([node]))
            until(lambda: self.rig.etcd(self.nodes.index(other), "get", "anything"), "the others have a quorum")
            told = self.rig.count_in_logs(STARTS)[node]
            self.restart([node])
            until(lambda: self.rig.count_in_logs(STARTS)[node] > told, "it is rejoining")
            with self.clients.disks_in_place:
                self.rig.cut_power(stopped)
            if emptied:
                shutil.rmtree(self.folder(stopped[-1]))
        self.hold()
        self.restart(stopped)
