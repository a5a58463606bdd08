"""A cluster's records are the single-machine run's, however the work is cut up."""

import pytest
from harness import WORKLOADS, Reference, tracks, write_drifters, write_job

NO_FMA = {"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-AVX2,-FMA"}


@pytest.fixture(scope="module")
def jobs(tmp_path_factory):
    """The four workloads and a user's physics, each with its reference."""
    folder = tmp_path_factory.mktemp("jobs")
    files = {name: write_job(folder, name) for name in WORKLOADS} | {"drifters": write_drifters(folder)}
    return {name: (file, Reference(file)) for name, file in files.items()}


def check(cluster, job_id, reference):
    status = cluster.wait(job_id)
    assert status["digest"] == reference.digest, status["name"]
    assert tracks(cluster.read(job_id)) == tracks(reference.csv)
    assert status["finished"] == status["trajectories"]
    return status


def check_all_at_once(cluster, jobs, *options):
    ids = {name: cluster.submit(file, *options) for name, (file, _) in jobs.items()}
    return {name: check(cluster, ids[name], reference) for name, (_, reference) in jobs.items()}


@pytest.mark.parametrize(("nodes", "threads"), [(2, 1), (2, 4), (7, 1), (7, 4), (32, 1)])
def test_on_any_cluster(start_cluster, jobs, nodes, threads):
    statuses = check_all_at_once(start_cluster(nodes, threads), jobs)
    assert statuses["vortices"]["hops"] > 0
    assert statuses["vortices"]["steps"] == 1000 * 200


@pytest.mark.parametrize("brick", ["[4, 4, 4]", "[7, 13, 5]", "[64, 64, 64]"])
def test_with_any_bricks(cluster, jobs, brick):
    check_all_at_once(cluster, jobs, "--set", f"tuning.brick={brick}")


@pytest.mark.parametrize(("shard_size", "leg_steps"), [(37, 7), (1000, 200), (5000, 1000)])
def test_with_any_shards_and_legs(cluster, jobs, shard_size, leg_steps):
    options = ("--set", f"tuning.shard_size={shard_size}", "--set", f"tuning.leg_steps={leg_steps}")
    check_all_at_once(cluster, {name: jobs[name] for name in ("jet", "drifters")}, *options)


def test_with_members_that_share_nodes_or_wait_their_turn(start_cluster, tmp_path):
    cluster = start_cluster(4, 1)
    file = write_job(tmp_path, "vortices", field={"members": 5})
    reference = Reference(file)
    for teams in (5, 4, 1):
        check(cluster, cluster.submit(file, f"--set=tuning.teams={teams}"), reference)


def test_when_bricks_are_evicted(start_cluster, jobs):
    cluster = start_cluster(2, threads=2, field_memory="1MiB")
    statuses = check_all_at_once(cluster, jobs)
    assert statuses["vortices"]["field_bytes_loaded"] > 10 * 2 * 2**20


def test_when_some_nodes_have_other_maths_instructions(start_cluster, jobs):
    cluster = start_cluster(2).up(nodes=4, env=NO_FMA)
    with_tunable = [b"GLIBC_TUNABLES" in open(f"/proc/{pid}/environ", "rb").read() for pid in cluster.pids()]
    assert with_tunable == [False, False, True, True]
    check_all_at_once(cluster, jobs)


@pytest.mark.parametrize(
    "sections",
    [
        {"field": {"members": 5}, "particles": {"count": 203}},
        {"time": {"start": 2.0, "end": 0.0}},
        {"time": {"start": 0.13, "end": 1.98, "record_every": 0.3}},
        {"time": {"end": 6.0, "step": 0.6, "record_every": 0.6}},
        {"time": {"end": 0.01, "record_every": 0.01}},
        {"particles": {"count": 1}},
        {"physics": {"name": "midpoint"}},
        {"physics": {"name": "euler"}},
    ],
    ids=["ensemble", "backward", "ragged-clock", "huge-steps", "one-step", "one-particle", "midpoint", "euler"],
)
def test_for_any_job(cluster, tmp_path, sections):
    file = write_job(tmp_path, "vortices", **sections)
    check(cluster, cluster.submit(file), Reference(file))


def test_for_an_ensemble_of_drifters_from_a_seed_file(cluster, tmp_path):
    rows = (f"{i % 97 / 97},{0.1 + i % 83 / 104},{0.1 + i % 71 / 90}\n" for i in range(17000))
    (tmp_path / "seeds.csv").write_text("x,y,z\n" + "".join(rows))
    file = write_drifters(
        tmp_path,
        field={"members": 2},
        time={"step": 0.1, "record_every": 1.0},
        particles={"file": "seeds.csv", "count": None},
    )
    check(cluster, cluster.submit(file), Reference(file))


def test_the_drifters_do_all_that_they_are_there_for(jobs):
    rows = [[line.split(",") for line in lines] for lines in tracks(jobs["drifters"][1].csv).values()]
    assert sum(float(track[0][1]) > 0 for track in rows) > 100, "released late"
    assert 100 < sum(float(track[-1][1]) < 2 for track in rows) < 900, "stopped early"
    assert sum(int(track[-1][-1]) > 0 for track in rows) > 100, "jumped"
