"""Draws jobs of odd shapes, traces several at once with random tuning, and compares digests with the reference.

There are no faults. The reference shares its kernels with the nodes, so give --reference an older build to
show that a change to the kernels has kept the bits.
"""

import argparse
import random
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import varied
from jobs import PHYSICS
from product import BINARY, PATIENCE_S, Cluster, write_job

JOBS_AT_ONCE = 4


def draw_synthetic(folder, name, dice):
    flow = dice.choice(["gyre", "jet", "vortices", "plume"])
    cells = [dice.choice([1, 2, 3, 7, 16, 33, 64, 100, 150]) for _ in range(2 if flow == "gyre" else 3)]
    step, steps = dice.choice([2**-11, 2**-8, 2**-6, 2**-3]), dice.choice([1, 2, 17, 100, 333])
    start, end = dice.sample([0.5, 0.5 + steps * step], 2)
    physics = dice.choice(["rk4", "rk4", "midpoint", "euler", "laden"])
    own = physics == "laden"
    particles = {"count": dice.choice([1, 31, 33, 500, 150 if own else 9000]), "seed": dice.randrange(99)}
    if not own and dice.random() < 0.3:
        particles["release"] = [start, end]
    return write_job(
        folder,
        flow,
        name=name,
        code=(PHYSICS / "laden.cpp").read_text() if own else None,
        field={
            "cells": cells,
            "interval": dice.choice([0.03, 0.25, 7.0]),
            "members": dice.choice([1, 1, 2, 9]),
            "top_and_bottom": dice.choice(["hold", "leave"]),
        },
        time={"start": start, "end": end, "step": step, "record_every": step * dice.choice([1, 3, 50, 1000])},
        particles=particles,
        physics={"parameters": {"span": end - start}} if own else {"name": physics},
    )


def draw_on_files(folder, name, dice):
    """With the settings that change it."""
    job = varied.sondes(folder, name, dice.choice([1, 40, 700]), dice.randint(1, 3), backward=dice.random() < 0.5)
    settings = [f"time.step={dice.choice([120, 900, 7200])}", f"particles.seed={dice.randrange(99)}"]
    if dice.random() < 0.5:
        settings.append(f"physics.name='{dice.choice(['rk4', 'midpoint', 'euler'])}'")
        text = job.file.read_text().replace(f'source = "{name}.cpp"', "")
        job.file.write_text(text)
    if dice.random() < 0.3:
        settings.append(f"particles.region={[[150, 210], dice.choice([[80, 90], [-90, -84]]), [200, 1000]]}")
    return job.file, settings


def differs(cluster, reference, folder, seed):
    """In words; None if the digests agree."""
    dice, name = random.Random(seed), f"job{seed}"
    file, settings = draw_on_files(folder, name, dice) if dice.random() < 0.25 else (draw_synthetic(folder, name, dice), [])
    settings = [f"--set={each}" for each in settings]
    alone = subprocess.run([reference, "reference", file, *settings], capture_output=True, text=True, check=False)
    assert alone.returncode == 0, alone.stderr
    tuning = [*varied.draw_tuning(dice), f"tuning.brick={[dice.choice([3, 8, 21, 200]) for _ in range(3)]}"]
    settings += [f"--set={each}" for each in dice.sample(tuning, 4)]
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
    varied.write_ensemble(folder, members=3)
    cluster = Cluster(folder / "cluster").up(nodes=6, threads=3, field_memory="32MiB")
    try:
        with ThreadPoolExecutor(JOBS_AT_ONCE) as pool:
            seeds = range(options.seed, options.seed + options.jobs)
            found = list(filter(None, pool.map(lambda seed: differs(cluster, options.reference, folder, seed), seeds)))
    finally:
        cluster.down()
    print(*found, f"{len(found)} of {options.jobs} jobs differ", sep="\n")
    return bool(found)


if __name__ == "__main__":
    sys.exit(main())
