"""Nodes record a Python physics' particles by the batch. `reference` without --fast takes one at a time."""

from pathlib import Path

from harness import tidewright, write_job

PHYSICS = """
import numpy as np
import tidewright as tw

@tw.physics(age=0)
def step(p, field, dt):
    tw.rk4(p, field, dt)
    p.age += 1
    if p.uniform() < 0.1:
        p.stop()

@step.record
def record(p, field):
    assert p.id != {failing} or p.age == 0
    u = field.u(p) if p.id % 3 else np.nan
    turns = 0
    while turns < p.id % 5:
        turns += 1
    return {{"u": -u, "short": np.float32(np.exp(u)), "turns": turns * p.age, "v": field.wind(p)[1]}}
"""


def job_in(folder: Path, failing: int) -> Path:
    (folder / "sonde.py").write_text(PHYSICS.format(failing=failing))
    time = {"end": 0.2, "step": 0.01, "record_every": 0.03}
    return write_job(folder, physics={"source": "sonde.py"}, time=time, particles={"count": 300})


def test_a_batch_has_the_records_of_each_particle(tmp_path: Path) -> None:
    job = job_in(tmp_path, -1)
    alone, together = tidewright("reference", job), tidewright("reference", "--fast", job)
    assert "nan" in alone.stdout and (together.stdout, together.stderr) == (alone.stdout, alone.stderr)


def test_a_record_that_fails_names_its_particle(tmp_path: Path) -> None:
    said = tidewright("reference", "--fast", job_in(tmp_path, 77), expect=1).stderr
    assert "particle 77" in said and "failed an assert" in said
