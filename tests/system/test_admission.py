"""What `submit` and `run` take, with what priority, and what they refuse at once."""

import re
import shutil
import subprocess
from time import monotonic

import pytest
import tidewright as tw
import wind_files
from harness import BINARY, write_job

LADEN = """
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Laden {
  struct State { double load[40]; };
  void step(tw::Particle<State>& p, const tw::Field&, double, tw::Random& random) const {
    p.state.load[p.id % 40] += 1;
    if (random.uniform() < 0.01) p.stop();
  }
};
TIDEWRIGHT_PHYSICS(Laden)
"""


def figures(refusal):
    """The bytes that a job needs at least and at most, and the room that there is."""
    assert "cannot fit" in refusal.stderr, refusal.stderr
    found = re.findall(r"([\d.]+) ([MG])iB", refusal.stderr)[:3]
    return [float(number) * 2 ** (20 if unit == "M" else 30) for number, unit in found]


def test_a_priority_is_given_in_three_ways_and_changes_no_result(cluster, tmp_path):
    job = write_job(tmp_path)
    ids = [
        cluster.submit(job),
        cluster.submit(job, "--priority", "-3"),
        tw.Cluster(cluster.file).submit(job, priority=7).id,
    ]
    job.write_text("priority = 2\n" + job.read_text())
    statuses = [cluster.wait(job_id) for job_id in (*ids, cluster.submit(job))]
    assert [status["priority"] for status in statuses] == [0, -3, 7, 2]
    assert len({status["digest"] for status in statuses}) == 1
    assert re.search(r"priority +7", cluster("status", ids[2]).stdout)
    assert "priority" in cluster("submit", job, "--priority", "101", expect=2).stderr


def test_nodes_that_share_a_disk_count_its_room_once(start_cluster, tmp_path):
    cluster, winds = start_cluster(4), wind_files.globe_winds()
    wind_files.write(tmp_path / "winds.nc", winds)
    job = wind_files.write_job(tmp_path, winds)
    job.write_text(job.read_text().replace('file = "seeds.csv"', "count = 2_000_000_000"))
    every_step = ("--set", 'time.step="10s"', "--set", 'time.record_every="10s"')
    least, most, room = figures(cluster("submit", job, *every_step, expect=1))
    assert room < least <= most == pytest.approx(2 * 2e9 * 2881 * 24)
    assert room == pytest.approx(shutil.disk_usage(tmp_path).free, rel=0.5)
    assert not cluster.status()["jobs"]


def test_the_least_that_a_job_is_said_to_need_is_near_what_it_takes(start_cluster, tmp_path):
    """Its particles are released over time and stop at random, and their States take more than their records."""
    job = write_job(tmp_path, code=LADEN, particles={"count": 30_000, "release": [0.0, 1.5]}, tuning={"leg_steps": 20})
    cluster = start_cluster(2)
    stored = 2 * cluster.status(cluster.trace(job))["stored_bytes"]
    cluster.down()
    data = cluster.node_folder(1) / "data"
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m", "tmpfs", data], check=False).returncode != 0:
        pytest.skip("cannot mount a tmpfs")
    try:
        cluster.up()
        least, most, _ = figures(cluster("submit", job, expect=1))
        assert 0.6 * stored < least < stored < most / 2
        cluster.submit(job, "--set", "overcommit=true")
    finally:
        subprocess.run(["umount", "--lazy", data], check=True)


def test_a_job_whose_sample_settles_nothing_is_taken_with_a_warning(cluster, tmp_path):
    code = LADEN.replace("p.state.load[p.id % 40] += 1;", "if (p.time > 0.02) throw 1;")
    job = write_job(tmp_path, code=code, particles={"count": 10**6}, time={"end": 1e4, "record_every": 0.01})
    answer = cluster("submit", job)
    assert "warning: unless its particles stop early" in answer.stderr
    cluster("delete", answer.stdout.strip())


def test_run_says_at_once_that_etcd_has_too_little_address_space(tmp_path):
    line = ["prlimit", f"--as={4 << 30}", BINARY, "run", write_job(tmp_path), "-o", tmp_path / "out.nc"]
    answer = subprocess.run(line, capture_output=True, text=True, check=False, timeout=30)
    assert answer.returncode == 1 and "`ulimit -v` allows 4096 MiB" in answer.stderr, answer.stderr


def test_a_job_that_fits_only_when_packed_is_taken(start_cluster, tmp_path):
    code = LADEN.replace("p.stop()", "{}").replace("[40]", "[1]").replace("% 40", "% 1")
    time = {"end": 1.0, "step": 0.005, "record_every": 0.005}
    job = write_job(tmp_path, code=code, time=time, particles={"count": 20_000}, tuning={"leg_steps": 20})
    cluster = start_cluster(2)
    cluster.down()
    data = cluster.node_folder(1) / "data"
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "tmpfs", data], check=False).returncode != 0:
        pytest.skip("cannot mount a tmpfs")
    try:
        cluster.up()
        stored = 2 * cluster.status(cluster.trace(job))["stored_bytes"]
        refusal = cluster("submit", job, "--set", "particles.count=2_000_000", expect=1).stderr
        assert 0.5 * stored < int(re.search(r"still take (\d+) MiB", refusal)[1]) * 2**20 / 100 < stored
    finally:
        subprocess.run(["umount", "--lazy", data], check=True)


def test_a_few_long_tracks_that_are_far_too_large_are_refused(start_cluster, tmp_path):
    time = {"end": 20_000.0, "step": 0.01, "record_every": 0.01}
    job = write_job(tmp_path, time=time, particles={"count": 500}, field={"interval": 100.0})
    cluster = start_cluster(2)
    cluster.down()
    data = cluster.node_folder(1) / "data"
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=500m", "tmpfs", data], check=False).returncode != 0:
        pytest.skip("cannot mount a tmpfs")
    try:
        cluster.up()
        least, most, room = figures(cluster("submit", job, expect=1))
        assert room < least <= most == pytest.approx(2 * 500 * 2e6 * 24, rel=0.01)
        assert not cluster.status()["jobs"]
    finally:
        subprocess.run(["umount", "--lazy", data], check=True)


def test_samples_that_never_end_take_twenty_seconds_in_all(cluster, tmp_path):
    """They took 30 at least. The first `submit` compiles the physics."""
    code = LADEN.replace(
        "if (random.uniform() < 0.01) p.stop();", "for (int i = 0; i < 2000; ++i) p.state.load[0] += random.uniform();"
    )
    job = write_job(
        tmp_path, code=code, particles={"count": 2000}, time={"end": 1e6, "record_every": 0.01}, field={"interval": 1e4}
    )
    cluster("delete", cluster.submit(job, "--set", "overcommit=true"))
    began = monotonic()
    line = [BINARY, "submit", job, "--cluster", cluster.file]
    with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as submit:
        warning, took = submit.stderr.readline(), monotonic() - began
        cluster("delete", submit.stdout.read().strip())
    assert "unless its particles stop early" in warning
    assert took < 29


SETTLING = """
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Settling {
  struct State {};
  void step(tw::Particle<State>& p, const tw::Field&, double, tw::Random& random) const {
    if (p.time < 60) p.position[0] = random.uniform(), p.position[1] = random.uniform();
  }
};
TIDEWRIGHT_PHYSICS(Settling)
"""


@pytest.mark.xfail(raises=OverflowError, reason="pages-02")
def test_long_tracks_that_pack_well_only_late_are_taken(start_cluster, tmp_path):
    time = {"end": 600.0, "step": 0.01, "record_every": 0.01}
    job = write_job(
        tmp_path, code=SETTLING, time=time, particles={"count": 500}, field={"interval": 0.5}, tuning={"leg_steps": 20}
    )
    cluster = start_cluster(2)
    cluster.down()
    data = cluster.node_folder(1) / "data"
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", data], check=False).returncode != 0:
        pytest.skip("cannot mount a tmpfs")
    try:
        cluster.up()
        cluster("delete", cluster.trace(job, "--set", "overcommit=true"))
        if "cannot fit" in (refusal := cluster("submit", job, expect=None).stderr):
            raise OverflowError(refusal)
    finally:
        subprocess.run(["umount", "--lazy", data], check=True)
