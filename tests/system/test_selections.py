"""What the nodes select is what numpy selects from a whole export."""

import golden
import numpy as np
import pandas as pd
import pytest
import stored_jobs
import tidewright as tw
import xarray as xr
from harness import Cluster, GatedJob, tracks
from python_fields import globe
from stored_jobs import assert_csv_is, assert_same, exported, records

ALWAYS = ["trajectory", "ensemble_member", "status", "time"]


@pytest.fixture(scope="module")
def jobs(cluster, tmp_path_factory):
    return stored_jobs.trace_all(cluster, tmp_path_factory.mktemp("jobs"))


def check(cluster, job_id, whole, out, *more, ids=None, members=None, periods=None, variables=None):
    options, rows = [], np.ones(whole.sizes["trajectory"], bool)
    if ids is not None:
        np.savetxt(listed := out.with_name("ids.txt"), ids)
        options += ["--ids-from", listed]
        rows &= np.isin(whole.trajectory, ids)
    if members is not None:
        options += ["--members", ",".join(map(str, members))]
        rows &= np.isin(whole.ensemble_member, members)
    table = records(part := whole.isel(trajectory=rows))
    if periods is not None:
        options += [f"--time={a}" if a == b else f"--time={a}/{b}" for a, b in periods]
        table = table[np.any([table.time.between(min(p) - 1e-9, max(p) + 1e-9) for p in periods], axis=0)]
    if variables is not None:
        options += ["--variables", ",".join(variables)]
        table = table[[*dict.fromkeys(ALWAYS + variables)]]
    found = exported(cluster, job_id, out, *options, *more)
    assert_same(records(found), table)
    xr.testing.assert_equal(found[ALWAYS[:3]], part[ALWAYS[:3]])
    assert_csv_is(cluster.read(job_id, *options), table)
    return len(table)


@pytest.mark.parametrize("name", ["timed", "backward", "continued"])
def test_any_selection_is_that_part_of_a_whole_export(cluster, jobs, tmp_path, name):
    whole = exported(cluster, jobs[name], tmp_path / "whole.nc")
    assert {1, 2} <= set(whole.status.values)
    random = np.random.default_rng(1)

    def at(step):
        return round(whole.tidewright_start + step * whole.tidewright_record_every / 10, 6)

    cases = [{"periods": [(at(step), at(step))]} for step in (0, 30, 47, 195)]
    cases += [
        {"ids": random.integers(3000, size=40)},
        {"ids": random.integers(3000, size=4000), "members": [0, 2], "variables": ["mass", "x", "half_mass"]},
        {"members": [1], "periods": [(at(133), at(55)), (at(60), at(70)), (at(190), at(300))]},
        {"variables": ["time"]},
    ]
    for case in cases:
        assert check(cluster, jobs[name], whole, tmp_path / "part.nc", **case) > 0, case
    check(cluster, jobs[name], whole, tmp_path / "part.zarr", "--parallel", **cases[5], periods=[(at(25), at(95))])


@pytest.mark.parametrize("kept", ["0.4.0.tar.xz", "0.7.0.tar.xz"])
def test_results_of_older_releases_are_selected_from(start_cluster, tmp_path, kept):
    cluster = start_cluster(2)
    for job_id in golden.restore(golden.ARCHIVES / kept, cluster, tmp_path):
        cluster.wait(job_id)
        whole = exported(cluster, job_id, tmp_path / "whole.nc")
        second = records(whole).time[1]
        part = {"ids": whole.trajectory[::2], "periods": [(second, second)], "variables": ["z"]}
        assert check(cluster, job_id, whole, tmp_path / "part.nc", **part) > 0


def test_python_selects_on_the_nodes_with_a_readers_file(cluster, jobs, tmp_path, monkeypatch):
    cluster("share", "-o", (reader := Cluster(tmp_path)).file)
    job = tw.Cluster(reader.file).job(jobs["backward"])
    whole = job.dataset().load()
    export, calls = tw.Job.export, []
    monkeypatch.setattr(tw.Job, "export", lambda *a, **options: calls.append(options) or export(*a, **options))
    ids = [2400, 7, 1300, 7]
    found = job.dataset(trajectory=ids, time=[1.0, slice(1.5, 1.7)], variables=["y", "mass"]).load()
    xr.testing.assert_equal(found, whole[[*ALWAYS, "y", "mass"]].isel(trajectory=ids, obs=[3, 4, 5, 10]))
    assert max(len(call["ids"]) for call in calls) == 3
    out = job.export(tmp_path / "a.nc", ids=range(0, 3000, 7), member=1, time=slice(None, 1.9))
    xr.testing.assert_equal(tw.open_dataset(out), whole.isel(trajectory=slice(1001, 2000, 7), obs=[0, 1]))


def test_python_warns_of_a_time_between_records(cluster, jobs, recwarn):
    job = tw.Cluster(cluster.file).job(jobs["backward"])
    job.dataset(trajectory=7, time=1.0).load()
    assert not [each for each in recwarn if "falls between" in str(each.message)]
    with pytest.warns(UserWarning, match="1.05 falls between the times at which the job records"):
        assert job.dataset(trajectory=7, time=1.05).time.isnull().all()


def test_a_selection_of_a_running_job_is_of_true_prefixes(cluster, tmp_path):
    gated = GatedJob(tmp_path)
    job_id = gated.start(cluster)
    options = ["--ids", "3,500:502,999", "--time", "0.1/"]
    so_far = tracks(cluster.read(job_id, *options))
    partial = exported(cluster, job_id, tmp_path / "a.nc", "--partial", *options)
    gated.let_through()
    cluster.wait(job_id)
    assert partial.tidewright_complete == 0 and partial.status.values.tolist() == [0] * 4
    for number, lines in tracks(cluster.read(job_id, *options)).items():
        assert 4 <= len(so_far[number]) < len(lines) and so_far[number] == lines[: len(so_far[number])]


def test_a_list_of_ids_is_read_as_people_save_it(cluster, jobs, tmp_path):
    expected = cluster.read(jobs["timed"], "--ids", "4,17")
    for text in (
        "17\n4",
        "\ufefftrajectory\r\n4\r\n\r\n17\r\n",
        '"","trajectory","x"\n0,17,1.5\n1,4,2\n',
        "# a\n 4\n17",
        'name,trajectory\n"Cabauw, 200",17\nb,4',
        "trajectory,x\r4,2\r17,3\r",
        "Matches\nx;trajectory\n1,5;4\n2;17",
    ):
        (tmp_path / "ids").write_bytes(text.encode())
        assert cluster.read(jobs["timed"], "--ids-from", tmp_path / "ids") == expected
    for text in ("4,17", "3000", "-1", "1.5", "id\n4", "2.000", "4 17\n5"):
        (tmp_path / "ids").write_text(text)
        assert "line 1 is" in cluster("read", jobs["timed"], "--ids-from", tmp_path / "ids", expect=2).stderr
    for text, message in (
        ("4\x007", "zero bytes"),
        ("", "is empty"),
        ("#DIV/0!\n17", "line 1 is"),
        ("4\n#N/A\n17", "begins with #"),
        ('trajectory\n"1,234"', "line 2 is `1,234`"),
        ("trajectory\n1,234", "too many columns"),
        ('"trajectory","x"\n"1",17,3', "too many columns"),
        ("name,trajectory\n#1,4\nb,17", "begins with #"),
    ):
        (tmp_path / "ids").write_text(text)
        assert message in cluster("read", jobs["timed"], "--ids-from", tmp_path / "ids", expect=2).stderr


def test_neither_a_tables_headings_nor_masked_numbers_are_ids(cluster, jobs, tmp_path):
    job = tw.Cluster(cluster.file).job(jobs["timed"])
    with pytest.raises(tw.BadInput, match="give whole numbers"):
        job.dataset(trajectory=pd.DataFrame([7, 3]))
    assert job.dataset(trajectory=np.ma.masked_equal([1, 2, 3], 2)).trajectory.values.tolist() == [1, 3]
    with pytest.raises(tw.BadInput, match="has none"):
        job.export(tmp_path / "a.nc", ids=[])


def test_a_shortened_date_is_not_taken_for_seconds(cluster, tmp_path):
    globe().to_netcdf(tmp_path / "a.nc")
    spec = {
        "field": {"source": "netcdf", "files": [tmp_path / "a.nc"], "wind": ["u", "v"]},
        "time": {"runtime": "2d", "step": "1h", "record_every": "6h"},
        "physics": {"name": "rk4"},
    }
    job_id = tw.Cluster(cluster.file).submit(spec, seeds=[[0, 0, 500]]).wait(progress=False).id
    for period in ("2020-01-02/03", "2020-01-02T00/06", "2020-01-02/2020010206", "2020/2020-01-02"):
        assert "both in full" in cluster("read", job_id, "--time", period, expect=2).stderr
    for period in ("2020-01-02/2020-01-02T06", "20200102/1577944800"):
        assert len(tracks(cluster.read(job_id, "--time", period))[0]) == 2


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--time 2.5", "outside the run, which goes from 0 to 2"),
        ("--time noon", "give a time such as 0"),
        ("--members 3", "within 0:3"),
        ("--ids 1,3000", "within 0:3000"),
        ("--ids 5 --member 1", "has none"),
        ("--variables speed", "records only x, y, z, kind"),
        ("--ids-from /", "cannot be read"),
    ],
)
def test_a_mistaken_selection_is_refused(cluster, jobs, tmp_path, options, message):
    assert message in cluster("export", jobs["timed"], "-o", tmp_path / "a.nc", *options.split(), expect=2).stderr
    assert not list(tmp_path.iterdir())


def test_a_job_does_not_go_on_from_an_export_whose_times_have_gaps(cluster, jobs, tmp_path):
    cluster("export", jobs["timed"], "-o", tmp_path / "a.nc", "--time", "0,2")
    earlier = {"from": "a.nc", "count": None, "region": None}
    later = stored_jobs.write(tmp_path, "later", particles=earlier, time={"start": 2.0, "end": 3.0})
    assert "only some times" in cluster("submit", later, expect=2).stderr
