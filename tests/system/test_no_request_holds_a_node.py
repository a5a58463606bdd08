"""Requests that are too large or endless fail, and leave the nodes free."""

import time

import model_levels
import psutil
from harness import Reference, tidewright, until, write_job

BRIEF = """import tidewright as tw
@tw.physics()
def step(p, field, dt):
    tw.rk4(p, field, dt)
    if p.time > 10 * dt:
        p.stop()
"""


def test_rows_too_long_for_a_node_are_not_exported_in_parallel(start_cluster, tmp_path):
    cluster = start_cluster(2)
    (tmp_path / "brief.py").write_text(BRIEF)
    job = write_job(
        tmp_path,
        physics={"name": None, "source": "brief.py"},
        particles={"count": 2},
        time={"end": 1.0, "step": 1e-7, "record_every": 1e-7},
    )
    job_id = cluster.trace(job, "--set", "overcommit=true")
    export = ["export", job_id, "-o", tmp_path / "out.zarr", "--parallel"]
    assert "select fewer with --time" in cluster(*export, expect=2).stderr
    cluster(*export, "--time", "0")


MIXING = """import tidewright as tw
@tw.physics()
def settle(p, field, dt):
    %s:
        tw.atmosphere.diffusion(p, field, dt, 0.0, 30000.0)
"""


def mixing(folder, loop, count):
    model_levels.write_cf(folder / "winds.nc")
    (folder / "mixing.py").write_text(MIXING % loop)
    return model_levels.write_job(folder, [model_levels.SEEDS[0]] * count, physics={"source": "mixing.py"})


def test_a_long_walk_counts_by_its_hops(tmp_path):
    said = tidewright(
        "reference", mixing(tmp_path, f"for _ in range(5000 * (p.time == {model_levels.START}))", 1), expect=None
    ).stderr
    assert "million operations" in said and "line 4" in said
    assert Reference(mixing(tmp_path, f"for _ in range(1000 * (p.time == {model_levels.START}))", 1)).digest


def test_cancel_interrupts_a_loop_in_python(start_cluster, tmp_path):
    cluster = start_cluster(2)
    nodes = [psutil.Process(pid) for pid in cluster.pids()]

    def busy_s(since=(0, 0)):
        return [node.cpu_times().user - earlier for node, earlier in zip(nodes, since, strict=True)]

    def are_at_rest():
        earlier = busy_s()
        time.sleep(1)
        return max(busy_s(earlier)) < 0.1

    before = busy_s()
    job_id = cluster.submit(mixing(tmp_path, "while p.id > 0", 5000))
    until(lambda: max(busy_s(before)) > 0.4, "a node is in the loop")
    cluster("cancel", job_id)
    at_cancel = busy_s()
    assert cluster.status(job_id)["state"] == "cancelled"
    sound = write_job(tmp_path, name="sound", particles={"count": 200}, time={"end": 0.5})
    cluster("wait", cluster.submit(sound), "--timeout", 60)
    until(are_at_rest, "no node is in the loop")
    # Left alone, the loop takes about seven seconds of processor time to reach its limit.
    assert max(busy_s(at_cancel)) < 3
