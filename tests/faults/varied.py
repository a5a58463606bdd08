"""The jobs of `soak.py --varied`. None sleeps, and each is submitted with tuning drawn at random."""

import shutil
from datetime import UTC, datetime, timedelta

import numpy as np
import tomli_w
from jobs import PHYSICS, Job, crowded, lopsided, on_a_mesh, thinned, with_a_grid
from product import Winds, write_job, write_wind_file

WIND_MEMBERS = 3  # a larger ensemble uses their files again


def laden(folder, name, count, backward):
    start, end = (6.0, 0.0) if backward else (0.0, 6.0)
    file = write_job(
        folder,
        "jet" if backward else "vortices",
        name=name,
        code=(PHYSICS / "laden.cpp").read_text(),
        field={"members": 1 + backward, "cells": [96, 80, 72]},
        time={"start": start, "end": end, "step": 0.005, "record_every": 0.35},
        particles={"count": count},
        physics={"parameters": {"span": end - start}},
    )
    return Job(file, (1 + backward) * count)


def every_step(folder, name, count):
    """Nearly all its work is in the records."""
    time = {"end": 3.0, "step": 0.005, "record_every": 0.005}
    file = write_job(folder, "gyre", name=name, time=time, particles={"count": count, "release": [0.0, 2.0]})
    return Job(file, count)


def wide_field(folder, name, count):
    """Its field is far larger than the nodes' memory, and most cells are never sampled."""
    time = {"end": 5.0, "step": 0.0025, "record_every": 0.25}
    field = {"cells": [200, 168, 136]}
    return Job(write_job(folder, "jet", name=name, field=field, time=time, particles={"count": count}), count)


def many_members(folder, name, count, members):
    """Unless its tuning says otherwise, members share nodes or wait their turn."""
    time = {"end": 3.0, "step": 0.0025, "record_every": 0.25}
    field = {"members": members, "cells": [72, 64, 56]}
    file = write_job(folder, "vortices", name=name, field=field, time=time, particles={"count": count})
    return Job(file, members * count)


def write_ensemble(folder):
    """Random winds with holes, in three files for each member. Odd members' are compressed."""
    axes = {
        "time": 3600.0 * np.array([0, 3, 6, 12, 15, 18, 24, 30, 33, 36, 42, 48]),
        "level": np.array([200.0, 300, 400, 500, 700, 850, 925, 1000]),
        "lat": np.arange(-90.0, 91, 2),
        "lon": np.arange(0.0, 360, 2),
    }
    units = {"level": "hPa", "lat": "degrees_north", "lon": "degrees_east", "heat": "K"}
    units |= {"u": "m s-1", "v": "m s-1", "w": "Pa s-1"}
    shape = [len(points) for points in axes.values()]
    for member in range(WIND_MEMBERS):
        dice = np.random.default_rng(member)
        scales = {"u": 90, "v": 60, "w": 0.3, "heat": 10}
        values = {name: (scale * dice.uniform(-0.6, 1, shape)).astype("f4") for name, scale in scales.items()}
        values["v"][dice.random(shape) < 1e-4] = np.nan
        winds = Winds(axes, units, values, epoch="2020-01-01")
        for part in range(3):
            file = folder / f"member{member}-{part}.nc"
            write_wind_file(file, winds, records=slice(4 * part, 4 * part + 4), flip=["lat"], zlib=member % 2 == 1)


def sondes(folder, name, count, members, backward, script=None):
    """With a `script`, its physics is probes.cpp."""
    first = datetime(2020, 1, 1, tzinfo=UTC)
    start, end = [first, first + timedelta(days=2)][:: -1 if backward else 1]
    files = [f"member{member % WIND_MEMBERS}-*.nc" for member in range(members)]
    job = {
        "name": name,
        "field": {"source": "netcdf", "files": files, "wind": ["u", "v", "w"], "scalars": ["heat"]},
        "time": {"start": start, "end": end, "step": "3min", "record_every": "2h"},
        "particles": {"count": count, "seed": 11, "release": [start, start + (end - start) / 3]},
        "physics": {"source": f"{name}.cpp"} | ({"parameters": {"script": script}} if script else {}),
    }
    shutil.copy(PHYSICS / ("probes.cpp" if script else "sonde.cpp"), folder / f"{name}.cpp")
    (folder / f"{name}.toml").write_text(tomli_w.dumps(job))
    return Job(folder / f"{name}.toml", members * count)


def kinds(folder, nodes):
    write_ensemble(folder)
    return [
        laden(folder, "laden", 120 * nodes, backward=False),
        laden(folder, "laden-back", 60 * nodes, backward=True),
        every_step(folder, "every-step", 100 * nodes),
        wide_field(folder, "wide-field", 1000 * nodes),
        sondes(folder, "sondes", 200 * nodes, members=3, backward=False),
        sondes(folder, "sondes-back", 500 * nodes, members=1, backward=True),
        sondes(folder, "probes", 60 * nodes, members=7, backward=False, script=7413053),
        many_members(folder, "many-members", 800, members=nodes + 3),
        thinned(folder, "thinned", nodes, legs=20, leg_s=0, crawl=False),
        crowded(folder, "crowd", 200 * nodes),
        lopsided(folder, "lopsided", 2000 * nodes),
        on_a_mesh(folder, "mesh", nodes, leg_s=0, crawl=False),
        with_a_grid(on_a_mesh(folder, "mesh-grid", nodes, leg_s=0, crawl=False), "12h", [-180, 180, 36], [0, 90, 18]),
        with_a_grid(many_members(folder, "members-grid", 800, members=3), 0.5, [0, 1, 16], [0, 1, 16]),
        with_a_grid(every_step(folder, "every-step-grid", 100 * nodes), 1.0, [0, 2, 32], [0, 1, 16]),
    ]


def draw_tuning(dice):
    """As settings for `submit`. A 0 leaves the choice to the cluster."""
    return (
        f"tuning.leg_steps={dice.choice([0, 0, 23, 60, 170])}",
        f"tuning.shard_size={dice.choice([0, 0, 37, 500])}",
        f"tuning.teams={dice.choice([0, 0, 1, 2, 4, 5, 99])}",
        f"tuning.halo={[dice.choice([0, 0, 1, 3])] * 3}",
    )


def node_options(node):
    """Few nodes are alike, none has room for much of a field, and some must trace their shards in waves."""
    options = ["--threads", str([1, 2, 6, 1, 3][node % 5]), "--field-memory", f"{[24, 48, 96][node % 3]}MiB"]
    return options + ["--particle-memory", "4MiB"] * (node % 4 == 1)
