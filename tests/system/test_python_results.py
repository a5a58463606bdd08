"""What Python gives is what was traced and asked for, and as complete as it says."""

import datetime as dt
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import tidewright as tw
import xarray as xr
from harness import GatedJob, command_line, until
from python_fields import JET, QUIET, box


@pytest.fixture(scope="module")
def job(cluster, tmp_path_factory):
    box().to_netcdf(file := tmp_path_factory.mktemp("box") / "a.nc")
    spec = {
        "field": {"source": "netcdf", "files": [file], "wind": ["u", "v"]},
        "time": {"runtime": "2d", "step": "1h", "record_every": "6h"},
        "physics": {"name": "rk4"},
    }
    seeds = [[x, 5e5, 50] for x in np.linspace(5e5, 9e5, 5)]
    return tw.Cluster(cluster.file).submit(spec, seeds=seeds).wait(progress=False)


def test_no_page_of_a_complete_dataset_may_be_a_prefix(job, monkeypatch):
    dataset, export, asked = job.dataset(partial=True), tw.Job.export, []
    monkeypatch.setattr(tw.Job, "export", lambda *a, **options: asked.append(options["partial"]) or export(*a, **options))
    assert dataset.tidewright_complete == 1 and dataset.x.count() == 5 * 9
    assert asked == [False]


def test_prefixes_are_not_exported_if_the_job_may_be_done(start_cluster, tmp_path):
    cluster = start_cluster(3)
    job_id = GatedJob(tmp_path).start(cluster)
    until(lambda: all(job_id in log.read_text() for log in cluster.folder.glob("nodes/*/log")), "all nodes have the job")
    lost = [*cluster.etcd_pids(), *cluster.pids()[1:]]
    for pid in lost:
        os.kill(pid, signal.SIGKILL)
    until(lambda: not any(map(command_line, lost)), "they have ended")
    assert "may be done" in cluster("export", job_id, "--partial", "-o", tmp_path / "out.nc", expect=1).stderr
    assert not (tmp_path / "out.nc").exists()


def test_an_unfinished_job_gives_its_prefixes_without_etcd(start_cluster, tmp_path):
    cluster = start_cluster(3)
    job_id = GatedJob(tmp_path).start(cluster)
    until(lambda: all(job_id in log.read_text() for log in cluster.folder.glob("nodes/*/log")), "all nodes have the job")
    scan = ("scan", job_id, "p.x == p.x", "--partial")
    firsts = cluster(*scan).stdout
    lost = cluster.etcd_pids()
    for pid in lost:
        os.kill(pid, signal.SIGKILL)
    until(lambda: not any(map(command_line, lost)), "they have ended")
    with ThreadPoolExecutor() as pool:
        scanned = pool.submit(cluster, *scan)
        exported = pool.submit(cluster, "export", job_id, "--partial", "-o", tmp_path / "out.nc")
        verified = pool.submit(cluster, "verify", job_id, expect=1)
    assert scanned.result().stdout == firsts
    assert "only etcd can tell" in exported.result().stderr
    assert "cannot tell" in verified.result().stderr
    with xr.open_dataset(tmp_path / "out.nc") as prefixes:
        assert prefixes.tidewright_complete == 0 and prefixes.x.count() > 0


def test_every_form_of_a_moment_selects_its_record(job):
    noon = np.datetime64("2020-01-02T12")
    east = dt.datetime(2020, 1, 2, 21, tzinfo=dt.timezone(dt.timedelta(hours=9)))
    texts = ["2020-01-02T12", "2020-1-2 12:00:00.0Z", "2020-01-02T06:30-05:30", "2020-01-02_12:00 gmt"]
    for moment in (noon, east, job.dataset().time[0, 6], *texts):
        assert list(job.dataset(time=moment).time.values[0]) == [noon], moment
    for mistake in ("2020-01-02 noon", "2020-01-02T1200", "2020-02-30", np.timedelta64(1, "h"), slice(None, None, 2)):
        with pytest.raises(tw.BadInput, match="^time: "):
            job.dataset(time=mistake)


def test_a_record_is_found_however_close_its_neighbours_are(cluster, tmp_path):
    box().to_netcdf(tmp_path / "a.nc")
    spec = {
        "field": {"source": "netcdf", "files": [tmp_path / "a.nc"], "wind": ["u", "v"]},
        "time": {"runtime": 1, "step": 0.01, "record_every": 0.01},
        "physics": {"name": "rk4"},
    }
    job = tw.Cluster(cluster.file).submit(spec, seeds=[[5e5, 5e5, 50]]).wait(progress=False)
    for n in range(1, 10):
        assert job.dataset(time=f"2020-01-01T00:00:00.0{n}").x.values.tolist() == [[pytest.approx(5e5 - n / 100, abs=1e-4)]]


def test_a_mask_selects_trajectories(job):
    assert job.dataset(trajectory=job.dataset().x[:, 0] > 7.5e5).trajectory.values.tolist() == [3, 4]
    for mistake in ([True, False], True, [1.5]):
        with pytest.raises(tw.BadInput, match="^trajectory: "):
            job.dataset(trajectory=mistake)


@pytest.mark.parametrize(("first", "second", "days"), [("2020", "2120", 25000), ("1850", "1750", -25000)])
def test_times_beyond_numpys_years_are_kept(first, second, days):
    calm = box(np.array(["1400", "1900", "2200", "2500"], "M8[s]"), **dict.fromkeys("uvw", (0.0, "m/s")))
    run = {"runtime": f"{4 * days}d", "step": "1000d", "record_every": "25000d", "longest_interval": "183000d"}
    result = tw.trace(tw.rk4, calm, x=5e5, y=5e5, z=50, time=np.array([first, second], "M8[s]"), **run, **QUIET)
    assert [str(time)[:10] for time in result.time.values[0]] == [str(np.datetime64(first, "D") + days * n) for n in range(5)]
    assert result.time[1, -1].isnull()


def test_whole_numbers_are_never_rounded(cluster, tmp_path, monkeypatch):
    @tw.physics()
    def tagged(p, field, dt):
        if p.id == 0:
            p.stop()

    @tagged.record
    def _(p, field):
        return {"tag": 2**60 + 1 if p.id == 1 else 0, "small": p.id}

    def check(dataset):
        assert dataset.tag.values.tolist() == [[0, 0, -(2**63)], [2**60 + 1] * 3, [0] * 3]
        assert dataset.small[0, -1].isnull()

    run = {"count": 3, "runtime": 0.5, "step": 0.25, "record_every": 0.25} | QUIET
    for out in (None, tmp_path / "a.nc", tmp_path / "a.zarr"):
        with tw.trace(tagged, JET, **run, out=out) as dataset:
            check(dataset)
    check(there := tw.trace(tagged, JET, **run, cluster=cluster.file))
    job = tw.Cluster(cluster.file).job(there.tidewright_job)
    check(job.dataset())
    job.dataset().to_netcdf(tmp_path / "copy.nc")
    check(tw.open_dataset(tmp_path / "copy.nc"))
    monkeypatch.setattr(tw.results, "PAGE_BYTES", 1)  # too many to look at them all beforehand
    with pytest.raises(tw.TidewrightError, match="`tag` has whole numbers"):
        job.dataset().load()
    check(tw.trace(tagged, JET, **run, cluster=cluster.file))


def test_a_lazy_export_can_be_copied(job, tmp_path):
    with tw.open_dataset(job.export(tmp_path / "a.nc")) as lazy:
        xr.testing.assert_equal(lazy.copy(deep=True), job.dataset())


def test_a_moment_selects_no_record_that_is_a_step_away(cluster, tmp_path):
    box(np.array(["2020", "2021"], "M8[s]"), **dict.fromkeys("uvw", (0.0, "m/s"))).to_netcdf(tmp_path / "a.nc")
    spec = {
        "field": {"source": "netcdf", "files": [tmp_path / "a.nc"], "wind": ["u", "v"]},
        "time": {"start": "2020-01-01", "runtime": 4, "step": 1, "record_every": "30d"},
        "physics": {"name": "rk4"},
    }
    releases = np.datetime64("2020-01-01T00:00:00") + np.arange(2)
    job = tw.Cluster(cluster.file).submit(spec, seeds=[[5e5, 5e5, 50]] * 2, release=releases).wait(progress=False)
    assert job.dataset(time="2020-01-01").time.count("obs").values.tolist() == [1, 0]


@pytest.mark.parametrize("seconds", [1e10, -1e10, np.inf])
def test_recorded_dates_beyond_numpys_years_stay_numbers(seconds):
    @tw.physics(due=(0.0, "seconds since 1970-01-01"), born=(86400.0, "seconds since 1970-01-01"))
    def dated(p, field, dt):
        p.due = seconds
        if p.id == 0:
            p.stop()

    result = tw.trace(dated, box(), x=[4e5, 5e5], y=5e5, z=50, runtime="2h", step="1h", record_every="1h", **QUIET)
    np.testing.assert_array_equal(result.due, [[0, seconds, np.nan], [0, seconds, seconds]])
    assert result.born[1, -1] == np.datetime64("1970-01-02")


@pytest.mark.parametrize(("first_day", "second_day"), [("2020-01-01", "2020-01-02"), ("1969-12-31", "1970-01-01")])
def test_an_opened_export_in_a_model_calendar_goes_on_though_xarray_dates_its_padding(tmp_path, first_day, second_day):
    field = box(xr.date_range(first_day, periods=4, calendar="noleap", use_cftime=True))
    run = {"runtime": "1d", "step": "6h", "record_every": "6h"} | QUIET
    releases = [f"{first_day}T{hour}:00:00" for hour in ("00", "12", "00")]
    tw.trace(tw.rk4, field, x=[4e5, 5e5, 1e4], y=5e5, z=50, time=releases, out=tmp_path / "a.nc", **run).close()
    opened = xr.load_dataset(tmp_path / "a.nc")
    before = opened.copy(deep=True)
    later = [tw.trace(tw.rk4, field, continue_from=form, start=second_day, **run) for form in (opened, tmp_path / "a.nc")]
    xr.testing.assert_equal(*later)
    xr.testing.assert_equal(opened, before)


def test_a_result_in_a_model_calendar_goes_on_though_it_is_padded(tmp_path):
    @tw.physics()
    def brief(p, field, dt):
        tw.rk4(p, field, dt)
        if p.id == 0:
            p.stop()

    field = box(xr.date_range("2020-01-01", periods=4, calendar="noleap", use_cftime=True))
    run = {"runtime": "1d", "step": "6h", "record_every": "6h"} | QUIET
    with tw.trace(brief, field, x=[4e5, 5e5], y=5e5, z=50, out=tmp_path / "a.nc", **run) as first:
        later = [tw.trace(brief, field, continue_from=form, start="2020-01-02", **run) for form in (first, tmp_path / "a.nc")]
    xr.testing.assert_equal(*later)
