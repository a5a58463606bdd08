"""Draws jobs of odd shapes, traces several at once with random tuning, and compares digests with the reference.

There are no faults. Give --reference an older build to show that a change to the sampler has kept the bits.
"""

import argparse
import random
import re
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import tomli_w
import varied
from jobs import PHYSICS
from product import BINARY, PATIENCE_S, WORKLOADS, Cluster, write_job

JOBS_AT_ONCE = 4


def draw_physics(dice, choices):
    """A job file's section."""
    match dice.choice(choices):
        case "builtin":
            return {"name": dice.choice(["rk4", "rk4", "midpoint", "euler"])}
        case "scripted" | "probes" as name:
            script = dice.randrange(1, 10 ** dice.choice([2, 4, 8, 15]))
            return {"source": str(PHYSICS / f"{name}.cpp"), "parameters": {"script": script}}
        case name:
            return {"source": str(PHYSICS / f"{name}.cpp")}


def draw_synthetic(folder, name, dice):
    flow = dice.choice(WORKLOADS)
    step, steps = dice.choice([2**-11, 2**-8, 2**-6, 2**-3]), dice.choice([1, 2, 17, 100, 333])
    start, end = dice.sample([0.5, 0.5 + steps * step], 2)
    physics = draw_physics(dice, ["builtin", "builtin", "scripted", "scripted", "laden"])
    particles = {"count": dice.choice([1, 31, 33, 500, 4000]), "seed": dice.randrange(99)}
    if physics.get("source", "").endswith("laden.cpp"):
        physics["parameters"] = {"span": end - start}
        particles["count"] = min(particles["count"], 300)
    elif dice.random() < 0.3:
        particles["release"] = [start, end]
    field = {
        "cells": [dice.choice([1, 2, 3, 7, 16, 33, 64, 100, 150]) for _ in range(2 if flow == "gyre" else 3)],
        "interval": dice.choice([0.03, 0.25, 7.0]),
        "members": dice.choice([1, 1, 2, 9]),
        "top_and_bottom": dice.choice(["hold", "leave"]),
    }
    time = {"start": start, "end": end, "step": step, "record_every": step * dice.choice([1, 3, 50, 1000])}
    physics = {"name": None} | physics
    return write_job(folder, flow, name=name, field=field, time=time, particles=particles, physics=physics)


def draw_on_files(folder, name, dice):
    file = varied.sondes(folder, name, dice.choice([1, 40, 700]), dice.choice([1, 2, 3, 7]), dice.random() < 0.5).file
    job = tomllib.loads(file.read_text())
    job["time"]["step"] = dice.choice([120, 900, 7200])
    job["physics"] = draw_physics(dice, ["builtin", "scripted", "sonde", "probes", "probes"])
    latitudes = dice.choice([[-90, 90], [30, 50], [80, 90], [-90, -84]])
    job["particles"] |= {"seed": dice.randrange(99), "region": [[150, 210], latitudes, [200, 1000]]}
    file.write_text(tomli_w.dumps(job))
    return file


def differs(cluster, reference, folder, seed):
    """In words; None if the digests agree."""
    dice, name = random.Random(seed), f"job{seed}"
    file = (draw_on_files if dice.random() < 0.4 else draw_synthetic)(folder, name, dice)
    alone = subprocess.run([reference, "reference", file], capture_output=True, text=True, check=False)
    assert alone.returncode == 0, alone.stderr
    tuning = [*varied.draw_tuning(dice), f"tuning.brick={[dice.choice([3, 8, 21, 200]) for _ in range(3)]}"]
    settings = [f"--set={each}" for each in dice.sample(tuning, 5)]
    job = cluster.submit(file, *settings)
    waited = cluster("wait", job, "--timeout", PATIENCE_S - 10, expect=None)
    same = waited.returncode == 0 and cluster.read(job) == alone.stdout
    same = same and cluster.status(job)["digest"] == re.search(r"digest (\w+)", alone.stderr)[1]
    cluster("delete", job)
    return None if same else f"{file} {settings} differs: {waited.stderr[-300:]}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path, help="a new folder, for the jobs and the cluster")
    parser.add_argument("--jobs", type=int, default=200)
    parser.add_argument("--seed", type=int, default=1, help="of the first job")
    parser.add_argument("--reference", default=BINARY, help="the program whose `reference` is the truth")
    options = parser.parse_args()
    folder = options.folder.resolve()
    folder.mkdir(parents=True)
    varied.write_ensemble(folder)
    cluster = Cluster(folder / "cluster").up(nodes=6, threads=3, field_memory="32MiB")
    try:
        with ThreadPoolExecutor(JOBS_AT_ONCE) as pool:
            seeds = range(options.seed, options.seed + options.jobs)
            found = list(filter(None, pool.map(partial(differs, cluster, options.reference, folder), seeds)))
    finally:
        cluster.down()
    print(*found, f"{len(found)} of {options.jobs} jobs differ", sep="\n")
    return bool(found)


if __name__ == "__main__":
    sys.exit(main())
