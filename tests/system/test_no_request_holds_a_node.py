"""Requests that are too large or endless fail, and leave the nodes free."""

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
    job_id = cluster.submit(mixing(tmp_path, "while p.id > 0", 5000))
    until(
        lambda: sum(node.cpu_times().user for node in nodes) > 2 or cluster.status(job_id)["state"] == "failed",
        "the nodes are in the loop, or have been",
    )
    cluster("cancel", job_id, expect=None)
    cluster("wait", cluster.submit(write_job(tmp_path, name="sound")), "--timeout", 60)
