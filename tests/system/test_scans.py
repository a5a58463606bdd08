"""What the nodes find by a condition is what pandas finds in a whole export."""

import os
import signal
import subprocess

import golden
import numpy as np
import pytest
import stored_jobs
import tidewright as tw
import xarray as xr
from harness import BINARY, Cluster, GatedJob, Reference, until, write_job
from python_fields import globe
from stored_jobs import assert_csv_is, assert_same, exported, raw, records


@pytest.fixture(scope="module")
def jobs(cluster, tmp_path_factory):
    return stored_jobs.trace_all(cluster, tmp_path_factory.mktemp("jobs"))


@tw.condition(path=0, turns=0)
def has_come_far(p):
    p.path += abs(p.y - p.previous.y)
    for _ in range(p.kind):
        p.turns += 1
    return p.path > 0.1 and p.turns >= 7


def came_far(t, by):
    sums = t.assign(path=by.y.diff().abs().fillna(0)).groupby("trajectory")[["path", "kind"]].cumsum()
    return (sums.path > 0.1) & (sums.kind >= 7)


# Each with the same test of a table of records, and of that table by trajectory.
CONDITIONS = [
    (
        lambda p: (p.y - 0.5) * (p.first.y - 0.5) < 0,
        lambda t, by: (t.y - 0.5) * (by.y.transform("first") - 0.5) < 0,
    ),
    (
        lambda p: max(p.history("mass", 5)) - p.mass > 0.25,
        lambda t, by: by.mass.rolling(6, 1).max().values - t.mass > 0.25,
    ),
    (
        lambda p: p.half_mass > 0.55 and p.id % 4 == p.member and abs(p.time - p.first.time) > 0.333,
        lambda t, by: (
            (t.half_mass.astype(float) > 0.55)
            & (t.trajectory % 1000 % 4 == t.ensemble_member)
            & ((t.time - by.time.transform("first")).abs() > 0.333)
        ),
    ),
    (has_come_far, came_far),
]


def first_matches(table, test):
    return table[test(table, table.groupby("trajectory"))].drop_duplicates("trajectory")


def as_table(found, like):
    return found.to_dataframe().reset_index().astype(like.dtypes)


@pytest.mark.parametrize("name", ["timed", "backward", "continued"])
def test_a_scan_finds_each_trajectorys_first_match(cluster, jobs, tmp_path, name):
    cluster("share", "-o", (reader := Cluster(tmp_path)).file)
    job = tw.Cluster(reader.file).job(jobs[name])
    table = records(exported(cluster, job.id, tmp_path / "whole.nc"))
    for condition, test in CONDITIONS:
        expected = first_matches(table, test)
        assert 20 < len(expected) < 2900
        assert_same(as_table(job.scan(condition), expected), expected)

    since = table.time.min() + 0.555
    part = table[(table.time > since) & (table.ensemble_member != 1) & (table.trajectory % 3 == 1)]
    expected = first_matches(part, CONDITIONS[0][1])[["trajectory", "ensemble_member", "status", "time", "z"]]
    found = job.scan(CONDITIONS[0][0], trajectory=slice(1, None, 3), member=[0, 2], time=slice(since, 9), variables="z")
    assert len(expected) > 0
    assert_same(as_table(found, expected), expected)


def test_commands_take_an_expression_or_a_file(cluster, jobs, tmp_path):
    job_id = jobs["timed"]
    whole = exported(cluster, job_id, tmp_path / "whole.nc")
    expected = first_matches(table := records(whole), lambda t, _: t.mass > 1.5)
    (file := tmp_path / "heavy.py").write_text(
        "def light(p):\n    return False\ndef heavy(p):\n    return p.mass > 1.5\n"
    )
    assert_csv_is(cluster("scan", job_id, "np.abs(p.mass) > 1.5").stdout, expected)
    assert "light, heavy" in cluster("scan", job_id, file, expect=2).stderr
    cluster("scan", job_id, f"{file}:heavy", "-o", tmp_path / "a.zarr")
    assert_same(records(raw(tmp_path / "a.zarr")), expected)

    those = exported(cluster, job_id, tmp_path / "b.zarr", "--where", f"{file}:heavy", "--parallel")
    xr.testing.assert_equal(those, whole.sel(trajectory=expected.trajectory.values))
    assert "p.mass > 1.5" in those.tidewright_condition
    at_one = table[table.trajectory.isin(expected.trajectory) & (table.time == 1)]
    assert_csv_is(cluster.read(job_id, "--where", "p.mass > 1.5", "--time", 1), at_one)
    for out, *more in (["c.nc"], ["c.zarr"], ["d.zarr", "--parallel"]):
        assert exported(cluster, job_id, tmp_path / out, "--where", "False", *more).sizes["trajectory"] == 0
    assert not list(tmp_path.glob("*incomplete*"))


def test_matches_have_dates_and_may_be_none(cluster, tmp_path):
    globe().to_netcdf(tmp_path / "a.nc")
    spec = {
        "field": {"source": "netcdf", "files": [tmp_path / "a.nc"], "wind": ["u", "v"]},
        "time": {"runtime": "2d", "step": "1h", "record_every": "6h"},
        "physics": {"name": "rk4"},
    }
    job = tw.Cluster(cluster.file).submit(spec, seeds=[[-30, 0, 500], [0, 0, 500]]).wait(progress=False)
    found = job.scan(lambda p: p.lon > 5 and p.x > 5)  # after 15.4 hours
    assert found.trajectory.values.tolist() == [1] and found.time[0] == np.datetime64("2020-01-01T18")
    assert job.dataset(trajectory=found.trajectory).lon[0, 3] == found.lon[0]
    assert job.scan("p.lat > 5").sizes == {"trajectory": 0}


def test_results_of_an_older_release_are_scanned(start_cluster, tmp_path):
    cluster = start_cluster(2)
    for job_id in golden.restore(golden.ARCHIVES / "0.4.0.tar.xz", cluster, tmp_path):
        cluster.wait(job_id)
        table = records(exported(cluster, job_id, tmp_path / "whole.nc"))
        expected = first_matches(table, lambda _, by: by.z.diff() < 0)
        cluster("scan", job_id, "p.z < p.previous.z", "-o", tmp_path / "found.nc", "--overwrite")
        assert len(expected) > 0
        assert_same(records(raw(tmp_path / "found.nc")), expected)


def test_a_job_that_is_not_done_is_scanned_only_if_asked(cluster, tmp_path):
    gated = GatedJob(tmp_path)
    job = tw.Cluster(cluster.file).job(gated.start(cluster))
    assert "not done" in cluster("scan", job.id, "True", expect=1).stderr
    with pytest.warns(UserWarning, match="only prefixes"):
        found = job.scan(lambda p: p.time > 0.12, partial=True)
    job.cancel()
    assert found.tidewright_complete == 0 and not found.status.any()
    assert found.time.values.tolist() == [0.15] * 1000


def test_the_answer_is_the_same_on_other_nodes_of_which_some_fail_midway(cluster, start_cluster, tmp_path):
    condition = "p.y < min(p.history('y', 4)) and p.time > 1"
    sizes = {"field": {"cells": [16, 16, 16]}, "particles": {"count": 60_000}, "time": {"step": 0.05}}
    expected = cluster("scan", cluster.trace(write_job(tmp_path, "jet", **sizes)), condition).stdout
    assert expected.count("\n") > 10_000
    other = start_cluster(5)
    job_id = other.trace(write_job(tmp_path, "jet", **sizes, tuning={"shard_size": 100, "leg_steps": 14}))
    for node, harm in ((4, signal.SIGSTOP), (3, signal.SIGKILL)):
        command = [BINARY, "scan", job_id, condition, "--cluster", other.file]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as scan:
            begun = scan.stdout.read(100_000)  # it can get only a pipe's worth further
            os.kill(other.pid(node), harm)
            found = begun + scan.stdout.read()
        os.kill(other.pid(4), signal.SIGCONT)
        assert scan.returncode == 0 and found == expected


def endless(p):
    while p.x == p.x:
        pass
    return False


def slow(p):
    total = p.x
    for _ in range(20_000):
        total = np.arctan2(total, 0.3) + np.tanh(total)
    return total < -9


def forgetful(p):
    if p.x > 0:
        return True


def meddling(p):
    p.x = 0
    return True


LONG_TABLE = np.linspace(0, 1, 50_000)
MISTAKES = [
    (lambda p: p.speed > 1, "a record has no `speed`, but only"),
    (lambda p: p.uniform() < 0.5, "only looks at records"),
    (lambda p, field: True, "a function of one record"),
    (lambda p: p.history("x", p.kind)[0] > 0, "a fixed number of records"),
    (lambda p: p.history("x", 10**9)[0] > 0, "900 records at most"),
    (lambda p: LONG_TABLE[p.kind] > 0, "smaller tables"),
    (lambda p: 1 // (p.id + 1000 * p.member - 1712) > 5, r"trajectory 1712, the condition divided an integer by zero"),
    (endless, "still in this loop after 1 million operations"),
    (forgetful, "return True or False, on every path"),
    (meddling, "`x` cannot be changed"),
]


def test_a_mistaken_condition_is_refused(cluster, jobs):
    job = tw.Cluster(cluster.file).job(jobs["backward"])
    for condition, message in MISTAKES:
        with pytest.raises(tw.BadInput, match=message):
            job.scan(condition)


def test_readers_slow_scans_hold_up_neither_a_job_nor_a_read(start_cluster, tmp_path):
    cluster = start_cluster(2)
    sizes = {"field": {"cells": [16, 16, 16]}, "particles": {"count": 20_000}, "time": {"step": 0.05}}
    stored = cluster.trace(write_job(tmp_path, "jet", **sizes, tuning={"shard_size": 10_000}))
    cluster("share", "-o", tmp_path / "reader.toml")
    (file := tmp_path / "slow.json").write_text(tw.language.conditions.compile_condition(slow, {"x": False}))
    command = [BINARY, "scan", stored, file, "--cluster", tmp_path / "reader.toml"]
    scans = [subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) for _ in range(8)]
    try:
        assert cluster.read(cluster.trace(small := write_job(tmp_path))) == Reference(small).csv
        ended = until(lambda: [scan for scan in scans if scan.poll() is not None], "a scan is given up")
        assert ended[0].returncode == 2 and "give it less to work out" in ended[0].stderr.read()
    finally:
        for scan in scans:
            scan.kill()
            scan.communicate()
