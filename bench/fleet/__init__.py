"""The main job's benchmark on one machine. README.md has the cases, and the way to run it on many."""

import os
import shutil
import subprocess
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

HERE = Path(__file__).resolve().parent
WINDS = Path(os.environ.get("TIDEWRIGHT_BENCH_WINDS", Path(tempfile.gettempdir()) / "tidewright-fleet"))
FINE, COARSE, COARSEST = (720, 361, 48), (360, 181, 24), (180, 91, 12)


@dataclass
class Case:
    job: str = "job.toml"
    grid: tuple = FINE
    hours: int = 96
    members: int = 1
    nodes: int = 32
    field_memory: str = "64MiB"
    settings: list = field(default_factory=list)
    sources: Path = HERE  # of the job file and its physics


def variant(uneven, count=50_000_000, **how):
    return Case(settings=[f"physics.parameters.uneven={str(uneven).lower()}", f"particles.count={count}"], **how)


CASES = {
    "first-day-even": variant(False, hours=24, nodes=102, field_memory="512MiB"),
    "first-day-uneven": variant(True, hours=24, nodes=102, field_memory="512MiB"),
    "unequal": Case("unequal.toml", COARSE, members=8),
    "small-even": variant(False, 4_000_000, grid=COARSE, field_memory="256MiB"),
    "small-uneven": variant(True, 4_000_000, grid=COARSE, field_memory="256MiB"),
    "small-forty": variant(True, 100_000, grid=COARSE, members=40, field_memory="256MiB"),
    "one-of-forty": variant(True, 1_250_000, nodes=3, field_memory="4GiB"),
    "thirty-days": variant(True, 400_000, grid=COARSEST, hours=720, nodes=8, field_memory="256MiB"),
    "thirty-days-even": variant(False, 400_000, grid=COARSEST, hours=720, nodes=8, field_memory="256MiB"),
}


def write_winds(grid, hours):
    """Writes them once. Returns their folder."""
    folder = WINDS / "-".join(map(str, (*grid, hours)))
    if not folder.exists():
        draft = folder.with_suffix(".draft")
        draft.mkdir(parents=True, exist_ok=True)
        flags = ["-std=c++20", "-O3", "-fopenmp", "-ffp-contract=off"]
        subprocess.run(["g++", *flags, HERE / "winds.cpp", "-o", WINDS / "winds"], check=True)
        subprocess.run([WINDS / "winds", draft, *map(str, (*grid, hours))], check=True)
        draft.rename(folder)
    return folder


class Fleet:
    """Members are links to one folder only because disks are small. Each is read as different data."""

    def __init__(self, name, case):
        winds, folder = write_winds(case.grid, case.hours), WINDS / name
        folder.mkdir(exist_ok=True)
        for member in range(1, case.members + 1):
            if not (folder / f"m{member}").is_symlink():
                (folder / f"m{member}").symlink_to(winds)
        for file in (case.sources / case.job, *case.sources.glob("*.?pp")):
            shutil.copyfile(file, folder / file.name)
        self.job_file = folder / case.job
        self.shape = {"nodes": case.nodes, "field_memory": case.field_memory}
        files = [f"m{member}/*.nc" for member in range(1, case.members + 1)]
        end = f"2020-01-{1 + case.hours // 24:02}T{case.hours % 24:02}:00:00Z"
        self.settings = [f"field.files={files}", f"time.end={end}", *case.settings]

    def before_run(self, _cluster):
        os.sync()

    def after_run(self, _cluster):
        return {}

    def comparisons(self, _job, _status, _with_peer):
        return {}
