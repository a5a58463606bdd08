"""After a zone is lost among busy machines, a job with a map stands still until its sums have been counted again.

P15, P378. 48 nodes lose a zone of three. Once those are called absent, nine others are late by 0.4 s at a time, for
4 s. From then on there may be 6 s in all in which nothing is stepped or stored. A recount's steps count as steps.
The control is the same job and faults without a map. The bug shows in some runs only.

Cause. A loss holds its pool a few legs beyond the oldest whose sums do not balance. The recount waits for several
surveys, and each of those for the pool's latest node.
"""

import itertools, signal, time

from flow_lib import *
from edge_lib import Cluster, send

NODES, ZONES, LATE, LIMIT_S, WATCH_S = 48, 16, 9, 6, 130
MAP = '\n[[grid]]\nname = "map"\nx = [0, 360, 180]\ny = [-90, 90, 90]\nevery = "24h"\n'


class Zoned(Cluster):
    def start(self, nodes, *more):
        for node in nodes:
            super().start([node], *more, "--zone", f"zone{node % ZONES}")

    def absent(self):
        return sum(node["standing"] == "absent" for node in self.status().get("nodes", []))


def make_late(pids):
    for _ in range(9):
        send(pids, signal.SIGSTOP)
        time.sleep(0.4)
        send(pids, signal.SIGCONT)
        time.sleep(0.05)


def standstill(folder, name, wind, more):
    """The seconds after the verdict of absence in which next to nothing was stepped."""
    file = job_file(
        folder,
        name,
        field={"files": [str(wind)], "wind": ["u", "v", "w"]},
        particles={"count": 1200000, "seed": 1, "region": [[0, 360], [-65, 65], [400, 800]]},
        time={"start": "2021-03-01T00:00:00Z", "runtime": "96h", "step": "3min", "record_every": "6h"},
        tuning={"leg_steps": 160},
    )
    file.write_text(file.read_text() + more)
    cluster = Zoned(folder / name, options=["--field-memory", "128MiB", "--particle-memory", "128MiB"]).form(NODES)
    job, began = cluster.submit(file), time.time()
    need(until(lambda: (cluster.status(job).get("share_stepped") or 0) >= 0.1, 60), "the job did not begin")
    lost = range(5, NODES, ZONES)
    cluster.vanish(lost)
    need(until(lambda: cluster.absent() == len(lost), 40), "the zone was not called absent")
    need(cluster.status(job)["share_stepped"] < 0.6, "the job was too far on")
    make_late([cluster.running[node].pid for node in sorted(cluster.running)[-LATE:]])
    samples = []
    while (seen := cluster.status(job))["state"] != "done":
        need(time.time() - began < WATCH_S, "the job did not end")
        if "seconds" in seen:
            samples.append((time.time(), seen["seconds"]["stepping"], seen["share_done"]))
        time.sleep(1)
    cluster.close()
    spells = [(b[0] - a[0], b[1] - a[1]) for a, b in itertools.pairwise(samples) if a[2] == b[2] < 1]
    still = sum(seconds for seconds, stepping in spells if stepping < seconds / 4)
    say(f"{name}: done in {time.time() - began:.0f} s, stood still for {still:.1f} s")
    return still


def story(folder):
    wind = write_wind(folder / "wind.nc", degrees=1.5, hours=96, every=3, levels=8)
    control = standstill(folder, "plain", wind, "")
    need(control < LIMIT_S - 2, "even the control stood still")
    if (still := standstill(folder, "map", wind, MAP)) > LIMIT_S:
        return f"with a map, the job stood still for {still:.0f} s after a loss, against {control:.0f} s without"


run(story)
