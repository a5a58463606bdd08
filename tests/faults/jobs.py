"""Jobs that last by the clock, so that a fault hits them on any machine."""

import random
import tomllib
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

import tomli_w
from product import tripolar, write_job, write_nemo, write_winds

PHYSICS = Path(__file__).parent / "physics"
LEGS = 120


@dataclass
class Job:
    file: Path
    trajectories: int
    start: float = 0.0
    leg_time: float = 0.05  # simulated
    settings: tuple[str, ...] = ()  # for `submit --set`; the reference does not get them
    grid: str | None = None  # the name of its grid, if it has one
    id: str | None = None  # once it has been submitted

    def hurry(self):
        """Lets it run at full speed from now on."""
        self.file.with_suffix(".gate").touch()


def _code(physics):
    return (PHYSICS / "pace.hpp").read_text() + (PHYSICS / f"{physics}.cpp").read_text()


def _pace(file, step_us, crawl_after):
    return {"step_us": step_us, "crawl_after": crawl_after, "gate": str(file.with_suffix(".gate"))}


def synthetic(
    folder, name, threads, *, flow="jet", physics="plain", members=1, shards=None, release=None, leg_s=0.5, crawl=True
):
    """Each leg takes `threads` threads at least `leg_s`, until the job is hurried."""
    trajectories, leg_steps, end = 2400, 20, LEGS * Job.leg_time
    step_us = 1e6 * leg_s * threads / (trajectories * leg_steps)
    file = write_job(
        folder,
        flow,
        name=name,
        code=_code(physics),
        field={"members": members},
        time={"end": end, "step": Job.leg_time / leg_steps, "record_every": Job.leg_time},
        particles={"count": trajectories // members} | ({"release": release} if release else {}),
        tuning={"leg_steps": leg_steps, "shard_size": shards and trajectories // shards},
    )
    job = tomllib.loads(file.read_text())
    job["physics"]["parameters"] = _pace(file, step_us, end * 5 / 6 if crawl else end)
    file.write_text(tomli_w.dumps(job))
    return Job(file, trajectories)


def with_a_late_member(folder, name, threads, *, members, **options):
    """For the physics `unequal`. The last member waits its turn behind one more, which ends after a step.

    No step is taken without a cut, so the first cut cannot have the last member.
    """
    job = synthetic(folder, name, threads, members=members, **options)
    text = tomllib.loads(job.file.read_text())
    text["field"]["members"] += 1
    text["physics"]["parameters"]["brief_member"] = members - 1
    text["tuning"]["teams"] = members
    job.file.write_text(tomli_w.dumps(text))
    job.trajectories += job.trajectories // members
    return job


def on_files(folder, name, threads, *, members=2, leg_s=0.5, crawl=True):
    """The same on a sphere, with members that are read from NetCDF files."""
    count, leg_steps, leg = 2400 // members, 20, timedelta(minutes=40)
    start = datetime(2020, 1, 1, tzinfo=UTC)
    file = folder / f"{name}.toml"
    write_winds(file.with_suffix(".nc"))
    file.with_suffix(".cpp").write_text(_code("plain"))
    step_us = 1e6 * leg_s * threads / (members * count * leg_steps)
    crawl_after = start + leg * LEGS * (5 / 6 if crawl else 1)
    job = {
        "name": name,
        "field": {"source": "netcdf", "files": [f"{name}.nc"] * members, "wind": ["u", "v", "w"]},
        "time": {"start": start, "end": start + LEGS * leg, "step": "2min", "record_every": "40min"},
        "particles": {"count": count, "seed": 3, "region": [[-180, 180], [-85, 85], [300, 900]]},
        "physics": {"source": f"{name}.cpp", "parameters": _pace(file, step_us, crawl_after.timestamp())},
        "tuning": {"leg_steps": leg_steps},
    }
    file.write_text(tomli_w.dumps(job))
    return Job(file, members * count, start.timestamp(), leg.total_seconds())


def on_a_mesh(folder, name, threads, **options):
    """The same on a tripolar C-grid, whose particles cross the seam, the fold and the pole."""
    job = on_files(folder, name, threads, **options)
    (folder / name).mkdir()
    write_nemo(folder / name, tripolar, 242, 41, 1.5)
    text = tomllib.loads(job.file.read_text())
    text["field"] = {"source": "netcdf", "files": [f"{name}/grid_*.nc"] * 2, "wind": ["u", "v"], "mesh": f"{name}/mesh.nc"}
    text["particles"]["region"] = [[-180, 180], [50, 90]]
    text["tuning"]["brick"] = [20, 8]
    job.file.write_text(tomli_w.dumps(text))
    return job


def with_a_grid(job, every, x, y):
    job.grid = "stay"
    grid = {"name": job.grid, "every": every, "x": x, "y": y}
    job.file.write_text(tomli_w.dumps(tomllib.loads(job.file.read_text()) | {"grid": [grid]}))
    return job


def thinned(folder, name, nodes, *, legs=LEGS, leg_s=0.25, crawl=True):
    """Its homes come to 36 MiB a node. Above 24 MiB they keep two legs open, and not three."""
    count, leg_steps, end = 6000 * nodes, 20, legs * Job.leg_time
    step, step_us = Job.leg_time / leg_steps, 1e6 * leg_s * nodes / (count / 400 * leg_steps)
    file = write_job(
        folder,
        "gyre",
        name=name,
        code=_code("thinned"),
        time={"end": end, "step": step, "record_every": step},
        particles={"count": count},
        physics={"parameters": _pace(folder / f"{name}.toml", step_us, end * 5 / 6 if crawl else end)},
        tuning={"leg_steps": leg_steps},
    )
    return Job(file, count)


def flat_out(folder, name, flow, count):
    """A public workload with the built-in physics and the cluster's own plan. It keeps every core busy."""
    time = {"end": 30.0, "step": 0.0025, "record_every": 2.0}
    return Job(write_job(folder, flow, name=name, time=time, particles={"count": count}), count)


def crowded(folder, name, count):
    """Two members, in each of which one moving brick holds nearly all the work."""
    file = write_job(
        folder,
        "vortices",
        name=name,
        code=(PHYSICS / "crowd.cpp").read_text(),
        field={"members": 2},
        time={"end": 6.0, "step": 0.005, "record_every": 0.25},
        particles={"count": count},
        tuning={"brick": [16, 16, 16]},
    )
    return Job(file, 2 * count)


def lopsided(folder, name, count):
    """Its particles stay in part of the domain, so the borders of blocks move."""
    file = write_job(
        folder,
        "gyre",
        name=name,
        code=(PHYSICS / "restless.cpp").read_text(),
        time={"end": 1.2, "step": 0.001, "record_every": 0.1},
        particles={"count": count, "region": [[0.0, 1.4], [0.0, 1.0], [0.0, 0.0]]},
        tuning={"brick": [16, 16, 1], "leg_steps": 40},
    )
    return Job(file, count)


def listed(folder, name, count):
    """Seeds from a file, released at their own times and traced backward through tiny bricks."""
    dice = random.Random(name)
    rows = [f"{dice.random()},{dice.random()},{dice.random()},{dice.uniform(5, 10)}\n" for _ in range(count)]
    (folder / f"{name}.csv").write_text("x,y,z,time\n" + "".join(rows))
    file = write_job(
        folder,
        "vortices",
        name=name,
        time={"start": 10.0, "end": 0.0, "step": 0.0025, "record_every": 0.5},
        particles={"count": None, "file": f"{name}.csv"},
        tuning={"brick": [8, 8, 8]},
    )
    return Job(file, count)
