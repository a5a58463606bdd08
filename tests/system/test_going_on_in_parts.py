"""A large job is gone on from a part at a time, and that changes nothing."""

import re

import pytest
from harness import tidewright, write_job

STOPPING = """
import tidewright as tw

@tw.physics()
def step(p, field, dt):
    p.x += 0.001 * dt
    if p.id == 220000:
        p.stop()
"""


def two_jobs(folder, count, members, **sections):
    """The second lacks its particles.from."""
    field, tuning = {"members": members}, {"leg_steps": 1}
    return [
        write_job(folder, name=name, field=field, time=time, particles=particles, tuning=tuning, **sections)
        for name, time, particles in [
            ("first", {"end": 0.02, "record_every": 0.02}, {"count": count, "region": [[0, 1], [0, 1], [0, 0]]}),
            ("second", {"start": 0.02, "end": 0.03, "record_every": 0.01}, {"count": None, "region": None}),
        ]
    ]


@pytest.mark.parametrize("stops", [False, True])
def test_parts_of_a_job_give_what_its_export_gives(cluster, tmp_path, stops):
    (tmp_path / "stopping.py").write_text(STOPPING)
    first, second = two_jobs(tmp_path, 250_000, 2, physics={"name": None, "source": "stopping.py"} if stops else {})
    cluster("export", earlier := cluster.trace(first), "-o", tmp_path / "first.nc")
    assert cluster.status(earlier)["endings"]["stopped"] == 2 * stops
    whole = tidewright("reference", second, "--set", 'particles.from="first.nc"', "-o", tmp_path / "second.nc")
    later = cluster.trace(second, "--set", f'particles.from="{earlier}"')
    assert cluster.status(later)["digest"] == re.search(r"digest (\w+)", whole.stderr)[1]
    for job_id in (earlier, later):
        cluster("delete", job_id)
