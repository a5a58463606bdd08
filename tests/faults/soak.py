"""Runs several jobs and their readers under continuous random faults, and judges what they saw.

As root the nodes are separate machines with their own disks; otherwise they come from `up`, and suffer
only signals and damaged files. The seed fixes which faults are drawn, but not what they happen to hit.
With --cluster it only makes the load and the history, for a cluster that something else is harming.
"""

import argparse
import contextlib
import dataclasses
import random
import signal
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import jobs
import machines
import member_faults
import nemesis
import varied
from clients import ANYWHERE, Clients
from history import History
from judge import judge
from product import BINARY, until
from rig import LocalRig

JOBS_AT_ONCE, READERS, DONE_JOBS_KEPT = 3, 3, 4
NODE_OPTIONS = {
    "even": lambda node: ["--threads", "1"],
    "uneven": lambda node: ["--threads", str(1 + node % 3)],
    "varied": varied.node_options,
}


class Load:
    """Submits one job after another, reads each when it is done, and deletes the oldest."""

    def __init__(self, clients, nodes, data_folders, mix):
        self.clients = clients
        self.data_folders = data_folders
        self.over = threading.Event()
        self.done = []
        self.varies = mix == "varied"
        folder, pace = clients.history.folder, {"leg_s": 0.04, "crawl": False}
        self.kinds = [
            jobs.flat_out(folder, "jet", "jet", 1500 * nodes),
            jobs.flat_out(folder, "plume", "plume", 1500 * nodes),
            jobs.synthetic(folder, "walkers", nodes, flow="gyre", physics="walkers", **pace),
            jobs.synthetic(folder, "ensemble", nodes, flow="vortices", members=3, **pace),
            jobs.on_files(folder, "files", nodes, **pace),
        ]
        if mix == "uneven":
            self.kinds += [jobs.crowded(folder, "crowd", 400 * nodes), jobs.listed(folder, "listed", 1000 * nodes)]
            self.kinds += [jobs.lopsided(folder, "lopsided", 3000 * nodes)]
        if mix == "varied":
            self.kinds = self.kinds[1:3] + varied.kinds(folder, nodes)
            self.kinds += [jobs.synthetic(folder, "unequal", nodes, physics="unequal", members=6, **pace)]

    def run(self, seed):
        clients, dice = self.clients, random.Random(seed)
        while not self.over.is_set():
            job = dataclasses.replace(dice.choice(self.kinds))
            if self.varies:
                job.settings = varied.draw_tuning(dice)
            if clients.submit(job)["exit"] != 0:
                time.sleep(1)
                continue
            clients.watched.append(job)
            if self.varies and self.meddle(job, dice):
                continue
            while (code := clients.wait(job)["exit"]) != 0:
                if code == -signal.SIGKILL or clients.status(job).get("state") == "failed":  # killed: the soak gave up
                    return
                time.sleep(1)
            self.count_copies(job, settled=False)
            clients.read(job, place=ANYWHERE)
            if self.varies:
                self.export_some(job, dice)
            if job.grid:
                clients.export_grid(job, place=ANYWHERE)
            self.done.append(job)
            if len(self.done) > DONE_JOBS_KEPT:
                clients.watched.remove(oldest := self.done.pop(0))
                clients.end(oldest, "delete")

    def meddle(self, job, dice):
        """Exports part of a job that may still be running, or gets rid of it. True if it is gone."""
        time.sleep(dice.uniform(0, 1.5))
        if dice.random() > 0.2:
            self.export_some(job, dice)
            return False
        for how in dice.choice([["delete"], ["cancel", "delete"]]):
            self.clients.end(job, how)
        self.clients.watched.remove(job)
        return True

    def export_some(self, job, dice):
        first = dice.randrange(job.trajectories)
        self.clients.export(job, (first, min(first + 60, job.trajectories)), place=ANYWHERE)

    def count_copies(self, job, settled):
        if self.data_folders:
            self.clients.count_copies(job, self.data_folders, settled)

    def check_what_is_kept(self):
        for job in self.done:
            until(lambda job=job: self.clients.verify(job, must_pass=False)["exit"] == 0, "verify passes")
            self.count_copies(job, settled=True)
            assert self.clients.read(job)["exit"] == 0, "a done job cannot be read"
            assert not job.grid or self.clients.export_grid(job)["exit"] == 0, "a done job's grid cannot be read"


def record(clients, load, harmers, minutes, seed, at_least=lambda: True):
    """Stops making faults and jobs after `minutes`, once `at_least` holds. Then every job must end."""

    def harm(harmer):
        while not load.over.is_set():
            harmer.strike()

    clients.start_readers(READERS)
    with ThreadPoolExecutor(JOBS_AT_ONCE + len(harmers)) as pool, contextlib.closing(clients):
        try:
            lanes = [pool.submit(load.run, f"{seed}/job{lane}") for lane in range(JOBS_AT_ONCE)]
            until(lambda: clients.watched, "a job is accepted")
            faults = [pool.submit(harm, harmer) for harmer in harmers]
            deadline = time.monotonic() + 60 * minutes
            while (time.monotonic() < deadline or not at_least()) and not any(task.done() for task in lanes + faults):
                time.sleep(0.5)
        finally:
            load.over.set()
        for task in faults:
            task.result()
        until(lambda: all(lane.done() for lane in lanes), "every job ends now that the faults have")
        for lane in lanes:
            lane.result()
        load.check_what_is_kept()


def soak(folder, scratch, nodes, minutes, seed, mix="even"):
    """The history and the logs go to `folder`, and the cluster to `scratch`."""
    separate = not machines.lacking()
    if separate:
        rig = machines.Machines(scratch, nodes, with_disks=True, options_of=NODE_OPTIONS[mix])
    else:
        rig = LocalRig(scratch, nodes)
    try:
        rig.up()
        clients = Clients(rig.command, History(folder))
        kinds = [nemesis.OfMachines if separate and mix == "varied" else nemesis.OfProcesses]
        kinds += [nemesis.OfNetwork] * separate
        harmers = [kind(rig, clients, f"{seed}/{kind.__name__}") for kind in kinds]
        record(clients, Load(clients, nodes, rig.all_data(), mix), harmers, minutes, seed)
        assert not rig.stopped_by_themselves(), f"nodes {rig.stopped_by_themselves()} crashed"
    except AssertionError:
        print(rig.call("status").stdout, judge(folder))
        raise
    finally:
        rig.save_logs(folder)
        rig.close()


def soak_members(folder, scratch, members, minutes, seed):
    """The same for harm to etcd's members, which needs root. Each kind is drawn at least once."""
    rig = machines.Machines(scratch, members + 1, with_disks=True, members=members)
    try:
        rig.up()
        clients = Clients(rig.command, History(folder))
        harmer = member_faults.OfMembers(rig, clients, f"{seed}/{members}")
        load = Load(clients, len(rig.nodes), rig.all_data(), "even")
        record(clients, load, [harmer], minutes, seed, at_least=lambda: not harmer.untried)
        assert not rig.stopped_by_themselves(), f"nodes {rig.stopped_by_themselves()} crashed"
    except AssertionError:
        print(rig.call("status").stdout, judge(folder))
        raise
    finally:
        rig.save_logs(folder)
        rig.close()


def soak_files(folder, scratch, nodes, minutes, seed):
    """The same for files that come and go."""
    rig = LocalRig(scratch, nodes)
    try:
        rig.up()
        clients = Clients(rig.command, History(folder))
        harmer = nemesis.OfFiles(rig, clients, seed)
        record(clients, Load(clients, nodes, rig.all_data(), "even"), [harmer], minutes, seed, lambda: not harmer.untried)
        assert not rig.stopped_by_themselves(), f"nodes {rig.stopped_by_themselves()} crashed"
        assert rig.count_in_logs("count again").total() > 0, "no node found any chunks again"
    except AssertionError:
        print(rig.call("status").stdout, judge(folder))
        raise
    finally:
        rig.save_logs(folder)
        rig.close()


def passes(verdict):
    return not verdict.broken and len(verdict.missed) <= verdict.counts["fault"] / 2 and verdict.counts["wait"] > 0


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path, help="a new folder, for the history and the logs")
    parser.add_argument("--minutes", type=float, default=10)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=9)
    for mix, what in {
        "uneven": "add skewed jobs; as root, nodes have 1 to 3 threads",
        "varied": "heavier jobs with random tuning; as root, nodes have 1 to 6 threads and little memory",
    }.items():
        parser.add_argument(f"--{mix}", dest="mix", action="store_const", const=mix, default="even", help=what)
    parser.add_argument("--cluster", help="an existing cluster's file; its nodes must see the folder's .nc file")
    parser.add_argument("--members", type=int, choices=(3, 5), help="harm so many members of etcd instead; needs root")
    # Reaches the faults of files that come and go. Off, since they take the place of the others; turn it on after a
    # change to the store. No gain was measured. See journal/bugs/bug-durable-01-files-that-were-away.md.
    parser.add_argument("--files", action="store_true", help="hide files of results, and fail reads of them, instead")
    options = parser.parse_args()
    folder = options.folder.resolve()
    folder.mkdir(parents=True, exist_ok=bool(options.cluster))
    if options.cluster:

        def command(*arguments, place):
            return [BINARY, *arguments, "--cluster", options.cluster]

        clients = Clients(command, History(folder))
        record(clients, Load(clients, options.nodes, [], options.mix), [], options.minutes, options.seed)
    elif options.files:
        with tempfile.TemporaryDirectory() as scratch:
            soak_files(folder, Path(scratch), options.nodes, options.minutes, options.seed)
    elif options.members:
        with tempfile.TemporaryDirectory() as scratch:
            soak_members(folder, Path(scratch), options.members, options.minutes, options.seed)
    else:
        with tempfile.TemporaryDirectory() as scratch:
            soak(folder, Path(scratch), options.nodes, options.minutes, options.seed, options.mix)
    verdict = judge(folder)
    print(verdict)
    return not passes(verdict)


if __name__ == "__main__":
    sys.exit(main())
