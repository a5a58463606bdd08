"""The benchmarks, and what each is compared with."""

import json
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path

import fleet
import marrowfield
import varied

HERE = Path(__file__).resolve().parent
ON_FLEET_WINDS = fleet.CASES | varied.CASES

# The yardstick's flow and options, and the number of blocks for each rank at which the peer is fastest.
PUBLIC = {
    "jet": ("jet", [], 64),
    "plume": ("vortices", ["--plume"], 8),
    "vortices": ("vortices", [], 1),
    "gyre": ("double-gyre", [], 8),
}


def last_json(*command):
    output = subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, text=True, check=True).stdout
    return json.loads(output.splitlines()[-1])


@dataclass
class Workload:
    job_file: Path

    def before_run(self, _cluster):
        os.sync()

    def after_run(self, _cluster):
        """Figures of its own, by name."""
        return {}

    def comparisons(self, _job, _status, _with_peer):
        """Seconds that something else takes for the same job, by name."""
        return {}


class Public(Workload):
    def comparisons(self, job, status, with_peer):
        flow, options, blocks_per_rank = PUBLIC[self.job_file.stem]
        arguments = [flow, status["trajectories"], *options]
        for setting in job.settings:
            if setting.startswith("time.end="):
                arguments += ["--end", setting.partition("=")[2]]
        os.sync()
        seconds = {"yardstick": last_json(HERE / "yardstick/run", *arguments)["stepping_s"]}
        if with_peer:
            ranks = len(os.sched_getaffinity(0))
            peer = last_json(HERE / "peer/run", ranks, *arguments, "--blocks-per-rank", blocks_per_rank)
            seconds["peer"] = peer["wall_s"]
        return seconds


def names():
    return [*sorted(path.stem for path in HERE.glob("workloads/*.toml")), *ON_FLEET_WINDS, *marrowfield.LAYOUTS]


def find(name):
    if name in ON_FLEET_WINDS:
        return fleet.Fleet(name, ON_FLEET_WINDS[name])
    if name in marrowfield.LAYOUTS:
        return marrowfield.Marrowfield(name)
    if name in PUBLIC:
        return Public(HERE / f"workloads/{name}.toml")
    return Workload(HERE / f"workloads/{name}.toml" if name in names() else Path(name))
