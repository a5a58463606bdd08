"""A job that 0.11.0 stored has its seeds from a CSV file. A second `export --time`, `export --where` or `scan -o` to the same name is
refused: "its trajectories lead to this job's seeds". The file is that very job's output. In the controls the whole job is exported
twice, and this version traces the same job file. Unless TIDEWRIGHT_0_11_0 names the program of 0.11.0, the older job
is the one that tests/system/golden keeps from 0.7.0.

Promises: exports.md: an export "replaces a file or an unchanged earlier export"; P120.
Cause: check_gave_no_start() (src/export/starts_among_records.cpp) knows a job's own output only by `tidewright_seeds`, which older jobs'
exports lack. In a selection every record counts as a later one, so the job's own first records lead to its seeds.
"""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "system"))
from wind_lib import *

OLDER = os.environ.get("TIDEWRIGHT_0_11_0")
os.environ |= {
    "TIDEWRIGHT_BIN": PROGRAM,
    "TIDEWRIGHT_CLUSTER": str(HOME / "cluster/cluster.toml"),
    "TIDEWRIGHT_PYTHON": sys.executable,
    "PYTHONPATH": str(Path(PROGRAM).parents[2] / "python"),
}
JOB = {
    "field": {"source": "double-gyre", "cells": [16, 8], "interval": 0.25},
    "time": {"start": 0.0, "end": 1.0, "step": 0.25, "record_every": 0.5},
    "particles": {"file": "seeds.csv"},
    "physics": {"name": "rk4"},
}
SELECTIONS = [("export", "--where", "p.x > 0.3"), ("scan", "p.x > 0.3")]
SELECTIONS += [("export", "--time", "0/0.5")] if OLDER else []
Path("job.toml").write_text(tomli_w.dumps(JOB))
np.savetxt("seeds.csv", np.random.default_rng(0).uniform(0.1, 0.9, (100, 2)), "%.17f", ",", header="x,y", comments="")


def run(program, *words):
    return subprocess.run([program, *words], check=True, capture_output=True, text=True).stdout.strip()


def traced(program):
    run(program, "wait", job := run(program, "submit", "job.toml"))
    return job


def twice(job, command, *words):
    def case():
        run(PROGRAM, *(line := [command, job, *words, "-o", new(".nc")]))
        try:
            run(PROGRAM, *line)
        except subprocess.CalledProcessError as error:
            raise Refused(error.stderr.strip()) from None

    return case


def kept_job():
    import golden
    from harness import Cluster

    (HOME / "kept").mkdir()
    told = golden.restore(golden.ARCHIVES / "0.7.0.tar.xz", Cluster(HOME / "cluster"), HOME / "kept")
    return next(job for job, status in told.items() if status["name"] == "files")


run(OLDER or PROGRAM, "up", "--dir", "cluster", "--nodes", "2", "--threads", "1", "--field-memory", "64MiB")
try:
    older = traced(OLDER) if OLDER else kept_job()
    run(OLDER or PROGRAM, "down", "--dir", "cluster")
    run(PROGRAM, "up", "--dir", "cluster")
    newer = traced(PROGRAM)
    judge(
        {"all of the older job": twice(older, "export")}
        | {f"this version's job, {' '.join(words)}": twice(newer, *words) for words in SELECTIONS},
        sound={" ".join(words): twice(older, *words) for words in SELECTIONS},
    )
finally:
    run(PROGRAM, "down", "--dir", "cluster")
