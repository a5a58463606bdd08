"""What `status` and `wait` show of a job that has yet to store anything."""

from pathlib import Path

from harness import Reference, until, write_job


def crawling_job(folder):
    """Its one leg takes minutes, unless the gate is made."""
    gate = folder / "gate"
    file = write_job(
        folder,
        "jet",
        code=Path(__file__).with_name("gated.cpp").read_text(),
        physics={"parameters": {"gate": str(gate)}},
        time={"step": 0.0005, "record_every": 2.0},
        tuning={"leg_steps": 4000},
    )
    return file, gate


def test_progress_moves_before_anything_is_stored(cluster, tmp_path):
    file, gate = crawling_job(tmp_path)
    job_id = cluster.submit(file)
    first = until(lambda: (now := cluster.status(job_id))["seconds_left"] and now, "there is an estimate")
    later = until(
        lambda: (now := cluster.status(job_id))["share_stepped"] > max(first["share_stepped"], 0.1) and now,
        "it moves",
    )
    assert (later["share_done"], later["steps"]) == (0, 0) and later["share_stepped"] < 1
    shown = cluster("wait", job_id, "--timeout", 0.5, expect=1).stderr
    assert "0% stored" in shown and " left" in shown and "]   0%" not in shown
    assert ", about " in cluster("status", job_id).stdout

    gate.touch()
    done = cluster.wait(job_id)
    assert (done["share_stepped"], done["seconds_left"]) == (1, None)
    assert done["digest"] == Reference(file).digest


def test_a_cancelled_job_keeps_no_estimate(cluster, tmp_path):
    job_id = cluster.submit(crawling_job(tmp_path)[0])
    until(lambda: cluster.status(job_id)["seconds_left"], "there is an estimate")
    cluster("cancel", job_id)
    ended = cluster.status(job_id)
    assert (ended["state"], ended["share_stepped"], ended["seconds_left"]) == ("cancelled", 0, None)
