"""The benchmark on files: 10 GB of winds, read from a cold cache, and the three floors under its time.

The winds are written once, to $TIDEWRIGHT_WINDS or /var/tmp/tidewright-winds, and kept for the next run.
"""

import os
import resource
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from string import Template

from cluster import ROOT, tidewright

HERE = Path(__file__).parent
SIZE = "--members 4 --shape 32 181 360 --days 4 --interval-h 1"
LAYOUTS = {
    "marrowfield": "",
    "marrowfield-classic": "--format NETCDF3_64BIT_OFFSET",
    "marrowfield-compressed": "--compress",  # the library makes each snapshot one chunk
    "marrowfield-levels": "--compress --chunk 1 1 181 360",
    "marrowfield-times": "--compress --chunk 4 8 46 90 --snapshots-per-file 12",
    "marrowfield-days": "--compress --snapshots-per-file 24",  # the library puts many times in a chunk
    "marrowfield-forty": "--members 40 --shape 12 91 180",  # more members than nodes
}
PARTICLES = 1_200_000  # in all members
BLOCK_BYTES = 4 << 20


def bytes_read(pids):
    """What the system has counted for these processes, and for the children that they have waited for."""
    totals = {"rchar": 0, "read_bytes": 0}
    for pid in pids:
        try:
            counts = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
        except OSError:
            continue  # killed by a fault
        totals = {key: total + int(counts[key]) for key, total in totals.items()}
    return totals


def timed_in_parallel(work, items):
    began = time.monotonic()
    with ThreadPoolExecutor(32) as threads:
        list(threads.map(work, items))
    return time.monotonic() - began


class Marrowfield:
    def __init__(self, name):
        self.folder = Path(os.environ.get("TIDEWRIGHT_WINDS", "/var/tmp/tidewright-winds")) / name
        python = os.environ.get("PYTHON", "/usr/bin/python3")  # `make` gives it netCDF4
        subprocess.run(
            [python, HERE / "winds.py", self.folder, *f"{SIZE} {LAYOUTS[name]}".split()], check=True
        )
        shutil.copy(HERE / "co2.cpp", self.folder)
        members = [f"{member.name}/*.nc" for member in sorted(self.folder.glob("m*/"))]
        job = Template(Path(__file__).with_name("job.toml").read_text())
        self.job_file = self.folder / "job.toml"
        self.job_file.write_text(job.substitute(files=members, count=PARTICLES // len(members)))
        self.files = sorted(self.folder.glob("m*/*.nc"))
        self.read_before = self.stored_bytes = self.scratch = None

    def forget_files(self):
        os.sync()
        for path in self.files:
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def before_run(self, cluster):
        self.forget_files()
        self.read_before = bytes_read(["self", *map(cluster.pid, range(cluster.nodes))])

    def after_run(self, cluster):
        """How many times over the files were read, by the nodes and by `submit`."""
        read = bytes_read(["self", *map(cluster.pid, range(cluster.nodes))])
        self.stored_bytes = sum(path.stat().st_size for path in cluster.folder.glob("nodes/*/data/*"))
        self.scratch = cluster.folder.parent
        size = sum(path.stat().st_size for path in self.files)
        return {f"files_{key}": (read[key] - self.read_before[key]) / size for key in read}

    def comparisons(self, job, status, _with_peer):
        floors = {
            "reading": self.reading_s(),
            "stepping": status["steps"] * self.step_s(job) / len(os.sched_getaffinity(0)),
            "writing": self.writing_s(),
        }
        return floors | {"floors": sum(floors.values())}

    def reading_s(self):
        def read(path):
            block = bytearray(BLOCK_BYTES)
            with path.open("rb", buffering=0) as file:
                while file.readinto(block):
                    pass

        self.forget_files()
        return timed_in_parallel(read, self.files)

    def writing_s(self):
        block = os.urandom(BLOCK_BYTES)

        def write(size):
            with tempfile.TemporaryFile(dir=self.scratch, buffering=0) as file:
                for done in range(0, size, BLOCK_BYTES):
                    file.write(block[: size - done])
                os.fsync(file.fileno())

        return timed_in_parallel(write, [self.stored_bytes // 32] * 32)

    @staticmethod
    def step_s(job):
        """One step on one core, with its winds in cache: what more steps add to the single-machine run."""
        particles = 20_000

        def processor_s(steps):
            settings = [
                "time.end=2020-01-01T01:00:00Z",
                f'time.step="{3600 / steps}s"',
                "particles.region=[[0, 10], [30, 40], [300, 400]]",
                f"particles.count={particles}",
            ]
            before = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
            tidewright(
                "reference", job.file, "--ids", f"0:{particles}", *(f"--set={each}" for each in settings)
            )
            return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - before

        return (processor_s(1800) - processor_s(20)) / (1780 * particles)
