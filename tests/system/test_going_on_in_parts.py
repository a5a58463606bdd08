"""A large job is gone on from a part at a time, and that changes nothing."""

import re
import subprocess

import pytest
from harness import BINARY, tidewright, write_job

STOPPING = """
import tidewright as tw

@tw.physics()
def step(p, field, dt):
    p.x += 0.001 * dt
    if p.id == 220000:
        p.stop()
"""


# Its rows take 4 KiB, so a client keeps only the first 16,000.
WIDE = """
#include <string>
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Wide {
  std::string names[500];
  Wide() { for (int i = 0; i < 500; ++i) names[i] = "v" + std::to_string(i); }
  void step(tw::Particle<>& p, const tw::Field&, double dt, tw::Random&) const {
    p.position[0] += 1e-6 * dt;
    if (p.id % 7 == 0) p.stop();
  }
  void record(const tw::Particle<>& p, const tw::Field&, tw::Recorder& out) const {
    out("x", p.id % 11 == 0 ? 5 : p.position[0]);
    out("y", p.position[1]);
    out("z", p.position[2]);
    for (const std::string& name : names) out(name, 1.0f);
  }
};
TIDEWRIGHT_PHYSICS(Wide)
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


def test_rows_that_the_client_does_not_keep_are_fetched_again_and_need_no_file(start_cluster, tmp_path):
    cluster = start_cluster(2)
    first, second = two_jobs(tmp_path, 11_000, 2, code=WIDE)
    drop = ("--set", 'particles.outside="drop"')
    cluster("export", earlier := cluster.trace(first), "-o", tmp_path / "first.nc")
    whole = tidewright("reference", second, *drop, "--set", 'particles.from="first.nc"', "-o", tmp_path / "second.nc")
    line = [BINARY, "submit", second, *drop, "--set", f'particles.from="{earlier}"', "--cluster", cluster.file]
    later = subprocess.run(["prlimit", f"--fsize={32 << 20}", *line], capture_output=True, text=True, check=False)
    assert later.returncode == 0 and "were dropped: 1714" in later.stderr, later.stderr
    assert cluster.wait(later.stdout.strip())["digest"] == re.search(r"digest (\w+)", whole.stderr)[1]
