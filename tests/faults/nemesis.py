"""Faults drawn at random, for the soak. Each method does one harm, holds it for a while, and undoes it."""

import contextlib
import random
import shutil
import signal
import time

import damage
from machines import Machines, apart, one_way
from product import until
from rig import copy_folder, empty_folder, frozen, kill, send, slowed


class Nemesis:
    def __init__(self, rig, clients, seed):
        self.rig = rig
        self.clients = clients
        self.fault = clients.history.fault
        self.dice = random.Random(seed)

    def strike(self):
        self.dice.choice(self.harms())()
        time.sleep(self.dice.uniform(0, 3))

    def hold(self):
        time.sleep(30 if self.dice.random() < 0.03 else self.dice.uniform(0.2, 6))

    def some(self):
        """One node, the coordinator, or up to half of them."""
        kind, nodes = self.dice.randrange(3), self.dice.sample(self.rig.nodes, len(self.rig.nodes) // 2)
        several = nodes[: self.dice.randint(1, len(nodes))]
        return self.rig.in_role("coordinator") if kind == 0 else nodes[:1] if kind == 1 else several


class OfProcesses(Nemesis):
    """One of these at a time: two members of etcd that lose their disks together may forget a job."""

    def harms(self):
        harms = [self.crash, self.crash, self.pause, self.slow, self.fail_syncs, self.jump, self.spoil_disk]
        if isinstance(self.rig, Machines):
            return [*harms, self.cut_power, self.cut_all_power, self.fill_disks]
        return [*harms, self.crash_etcd, self.pause_etcd]

    def restart(self, nodes):
        self.rig.start(nodes) if isinstance(self.rig, Machines) else self.rig.up()

    def crash(self):
        nodes = self.some()
        with self.fault(f"kill {nodes}"):
            kill(self.rig.pids(nodes))
        self.hold()
        self.restart(nodes)

    def pause(self):
        nodes = self.some()
        with self.fault(f"pause {nodes}"), frozen(self.rig.pids(nodes)):
            self.hold()

    def slow(self):
        nodes = self.some()
        with self.fault(f"slow {nodes}"), slowed(self.rig.pids(nodes)):
            self.hold()

    def fail_syncs(self):
        nodes = self.some()
        with self.fault(f"fail the syncs of {nodes}"):
            self.rig.tamper(nodes, "fail")
            self.hold()
            self.rig.tamper(nodes, "fail", None)

    def jump(self):
        nodes, offset_s = self.some(), self.dice.randint(-(10**6), 10**6)
        with self.fault(f"set the clocks of {nodes} off by {offset_s} s"):
            self.rig.tamper(nodes, "clock", offset_s)

    def spoil_disk(self):
        node, harm = self.dice.choice(self.rig.nodes), self.dice.choice(["empty", "old", "flipped", "torn"])
        data, old = self.rig.data(node), self.rig.folder / "old"
        if harm == "old":
            with frozen(self.rig.pids([node])):
                copy_folder(data, old)
            self.hold()
        self.rig.await_etcd()
        with self.fault(f"node {node} returns with its disk {harm}", destroys=True):
            kill(self.rig.pids([node]))
            if harm in ("empty", "old"):
                empty_folder(data)
            else:
                for job in list(self.clients.watched):
                    (damage.tear if harm == "torn" else damage.flip_bits)(data, job, random.Random(node))
            if harm == "old":
                copy_folder(old, data)
                shutil.rmtree(old)
            self.restart([node])
        self.rig.await_etcd()

    def cut_power(self, nodes=None):
        nodes = nodes or self.some()
        with self.clients.disks_in_place, self.fault(f"cut the power of {nodes}"):
            self.rig.cut_power(nodes)
        self.hold()
        self.restart(nodes)

    def cut_all_power(self):
        self.cut_power(self.rig.nodes)

    def fill_disks(self):
        nodes = self.some()
        with self.fault(f"fill the disks of {nodes}"):
            for node in nodes:
                self.rig.disks[node].fill()
            self.hold()
            for node in nodes:
                self.rig.disks[node].make_room()

    def crash_etcd(self):
        members = self.dice.sample(range(3), self.dice.randint(1, 3))
        with self.fault(f"kill etcd members {members}"):
            kill(self.rig.etcd_pids(members))
        self.hold()
        self.rig.up()

    def pause_etcd(self):
        with self.fault("pause etcd's leader"), frozen(self.rig.etcd_pids([self.rig.etcd_leader()])):
            self.hold()


class OfMachines(OfProcesses):
    """Adds harms that need separate machines, and that aim at what a job has only just stored."""

    def harms(self):
        more = [self.vanish, self.cut_all_power_at_done, self.lose_both_copies, self.crash_members, self.harm_workers]
        return super().harms() + more

    def harm_workers(self):
        """Those that are stopped are never woken."""
        nodes, number = self.some(), self.dice.choice([signal.SIGKILL, signal.SIGSTOP])
        with self.fault(f"{number.name} for the workers of {nodes}"):
            for _ in range(self.dice.randint(1, 10)):
                send(self.rig.workers(nodes), number)
                time.sleep(0.1)

    def vanish(self):
        nodes = self.some()
        with self.rig.unplugged(nodes):
            with self.clients.disks_in_place, self.fault(f"cut the power of {nodes}, without a word"):
                self.rig.cut_power(nodes)
            self.hold()
        self.restart(nodes)

    def cut_all_power_at_done(self):
        job = self.clients.watched[-1]
        if self.clients.wait(job)["exit"] != 0:
            return
        with self.clients.disks_in_place, self.fault("cut all power at done"):
            self.rig.cut_power(self.rig.nodes)
        self.clients.count_copies(job, self.rig.all_data(), settled=False)
        self.restart(self.rig.nodes)

    def lose_both_copies(self):
        """A node and its first partner, which lies half way round the ring of ids."""
        ring = [entry["node"] for entry in until(self.rig.status, "status answers")["nodes"]]
        first = self.dice.randrange(len(ring))
        nodes = [ring[first], ring[(first + len(ring) // 2) % len(ring)]]
        if set(nodes) <= set(self.rig.etcd_nodes):
            return
        self.rig.await_etcd()
        with self.fault(f"nodes {nodes} return with empty disks", destroys=len(nodes)):
            kill(self.rig.pids(nodes))
            for node in nodes:
                empty_folder(self.rig.data(node))
            self.restart(nodes)
        self.rig.await_etcd()

    def crash_members(self):
        """Their nodes live on, and must start them again."""
        nodes = self.dice.sample(self.rig.etcd_nodes, self.dice.randint(1, 3))
        with self.fault(f"kill the etcd members of {nodes}"):
            kill(set(self.rig.pids(nodes)) - set(map(self.rig.pid, nodes)))
        self.hold()


class OfFiles(OfProcesses):
    """Adds files that are out of sight, or cannot be read, for a while. Each of those is drawn at least once."""

    def __init__(self, rig, clients, seed):
        super().__init__(rig, clients, seed)
        self.untried = [self.hide_files, self.fail_opens, self.fail_reads]

    def harms(self):
        if self.untried:
            return [self.untried.pop(self.dice.randrange(len(self.untried)))]
        return [self.hide_files, self.fail_opens, self.fail_reads, self.crash, self.pause, self.fail_syncs]

    def some_or_all(self):
        return self.dice.choice([self.some(), self.rig.nodes])

    def hide_files(self):
        nodes, away = self.some_or_all(), self.rig.folder / "away"
        away.mkdir(exist_ok=True)
        with self.clients.disks_in_place, self.fault(f"hide the files of {nodes}"):
            files = [file for node in nodes for kind in ("*.chunks", "*.job") for file in self.rig.data(node).glob(kind)]
            for number, file in enumerate(files):
                with contextlib.suppress(FileNotFoundError):  # its job was deleted
                    file.rename(away / str(number))
            time.sleep(self.dice.uniform(2, 8))
            for file in away.iterdir():
                file.rename(files[int(file.name)])

    def fail_calls(self, call):
        nodes = self.some_or_all()
        with self.fault(f"fail each {call} of results on {nodes}"):
            self.rig.tamper(nodes, call)
            time.sleep(self.dice.uniform(2, 8))
            self.rig.tamper(nodes, call, None)

    def fail_opens(self):
        self.fail_calls("open")

    def fail_reads(self):
        self.fail_calls("read")


class OfNetwork(Nemesis):
    def harms(self):
        return [self.partition, self.partition, self.cut_one_way, self.cut_links, self.reset]

    def block(self, what, pairs, verdict="drop"):
        with self.fault(what):
            self.rig.block(pairs, verdict)
            self.hold()
            self.rig.heal()

    def sides(self):
        side = self.some()
        return side, [node for node in self.rig.nodes if node not in side]

    def partition(self):
        sides = self.sides()
        self.block(f"partition {sides}", apart(*sides))

    def cut_one_way(self):
        senders, receivers = self.dice.sample(self.sides(), 2)
        self.block(f"{senders} cannot reach {receivers}", one_way(senders, receivers))

    def cut_links(self):
        links = [self.dice.sample(self.rig.nodes, 2) for _ in range(4)]
        self.block(f"cut the links {links}", [pair for a, b in links for pair in apart([a], [b])])

    def reset(self):
        sides = self.sides()
        self.block(f"reset connections between {sides}", apart(*sides), "reject with tcp reset")
