"""A selection means what was typed, and the same in every command and method."""

import io
import os
import random

import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import xarray as xr
from harness import tidewright
from python_fields import JET, globe


@pytest.fixture(scope="module")
def lab(cluster):
    return tw.Cluster(cluster.file)


@pytest.fixture(scope="module")
def job(lab):
    """Twelve members of three trajectories."""
    time = {"runtime": 1, "step": 0.01, "record_every": 0.1}
    spec = {"field": JET | {"members": 12}, "time": time, "particles": {"count": 3}, "physics": {"name": "rk4"}}
    return lab.submit(spec).wait(progress=False)


@pytest.fixture(scope="module")
def dated(lab, tmp_path_factory):
    globe().to_netcdf(wind := tmp_path_factory.mktemp("wind") / "wind.nc")
    time = {"runtime": "2d", "step": "1h", "record_every": "1d"}
    spec = {"field": {"files": [wind]}, "time": time, "particles": {"count": 1}, "physics": {"name": "rk4"}}
    return lab.submit(spec).wait(progress=False)


@pytest.fixture
def export(job, tmp_path):
    def run(*options, expect=0):
        (out := tmp_path / "out.nc").unlink(missing_ok=True)
        done = tidewright("export", job.id, "--cluster", job.cluster.file, "-o", out, *options, expect=expect)
        return done.stderr if expect else xr.load_dataset(out).trajectory.values.tolist()

    return run


def test_a_leading_zero_is_not_octal(export):
    assert export("--member", "010") == export("--members", "010") == [30, 31, 32]
    assert export("--member", "009") == [27, 28, 29]


@pytest.mark.parametrize("option", ["--member", "--grid", "--where", "--ids-from", "--time"])
def test_an_empty_value_is_refused(export, option):
    assert f"{option}: it is empty" in export(option, "", expect=2)


def test_member_and_members_exclude_each_other(export):
    assert "excludes" in export("--member", "1", "--members", "2", expect=2)


def test_a_number_in_a_period_of_dates_is_not_in_1970(dated):
    def days(time):
        return pd.DatetimeIndex(dated.dataset(time=time).time.values[0]).dropna().day.tolist()

    assert days(slice(20200102, None)) == days(slice("2020-01-02", 20200103)) == days(slice(1577923200, None)) == [2, 3]
    for time in (slice("2020-01-02", 20200102.5), [False, True]):
        with pytest.raises(tw.BadInput, match="^time"):
            days(time)


@pytest.mark.parametrize("start, end", [("2020-01-01", "2020-01-03"), ("2020-01-03", "2020-01-01")])
def test_a_misread_end_selects_no_other_days(lab, tmp_path, start, end):
    globe().to_netcdf(wind := tmp_path / "wind.nc")
    time = {"start": start, "end": end, "step": "1h", "record_every": "1d"}
    spec = {"field": {"files": [wind]}, "time": time, "particles": {"count": 1}, "physics": {"name": "rk4"}}
    job = lab.submit(spec).wait(progress=False)

    def days(period):
        read = tidewright("read", job.id, "--cluster", lab.file, f"--time={period}").stdout
        return sorted(pd.to_datetime(pd.read_csv(io.StringIO(read)).time, unit="s").dt.day)

    for period in ("2020-01-02/2020-01-03", "2020-01-03/2020-01-02", "2020-01-02/2021-1-1", "20200102/20200110"):
        assert days(period) == [2, 3]
    misread = ["2020-01-02/20-01-03", "20-01-03/2020-01-02", "2020-01-02/03-01-20", "2020-01-02/3"]
    if start < end:
        misread += ["2020-01-02/2019-01-03", "2021-01-01/2020-01-02"]
    else:
        assert days("2020-01-10/2020-01-02") == [2, 3]
    for period in misread:
        tidewright("read", job.id, "--cluster", lab.file, f"--time={period}", expect=2)
    first = job.scan("p.lat > -90", time=slice(np.int64(20200102), "2020-01-03")).time
    assert pd.DatetimeIndex(first.values).day.tolist() == [2 if start < end else 3]


def test_float32_times_stand_for_their_decimals(job):
    def times(time):
        row = job.dataset(trajectory=0, time=time).time.values[0]
        return row[~np.isnan(row)].round(6).tolist()

    assert times(slice(np.float32(0.3), np.float32(0.7))) == [0.3, 0.4, 0.5, 0.6, 0.7]
    assert times(pd.Series(np.float32([3, 9]) * np.float32(0.1))) == [0.3, 0.9]
    seeded = tw.trace(
        "rk4", JET, x=0.5, y=0.5, z=0.5, time=np.float32([0.3]), start=0, end=1, step=0.001, progress=False
    )
    assert seeded.time[0, 0] == pytest.approx(0.3)


def by_each_method(job, out, trajectory=None, member=None):
    exported = xr.load_dataset(job.export(out, ids=trajectory, member=member))
    scanned, lazy = (
        job.scan("True", trajectory=trajectory, member=member),
        job.dataset(trajectory=trajectory, member=member),
    )
    return [each.trajectory.values.tolist() for each in (exported, scanned, lazy)]


FROM_ONE = xr.DataArray(np.arange(12) == 1, {"member": np.arange(1, 13)})
BACKWARD = xr.DataArray(np.arange(36) < 2, {"trajectory": np.arange(36)[::-1]})


@pytest.mark.parametrize(
    ("selection", "expected"),
    [
        ({"member": [1, 1, 1]}, [3, 4, 5]),
        ({"member": np.arange(12) == 1}, [3, 4, 5]),
        ({"member": xr.DataArray([True, False], {"ensemble_member": [11, 0]})}, [33, 34, 35]),
        ({"member": FROM_ONE}, [3, 4, 5]),
        ({"member": FROM_ONE.rename(member="ensemble_member")}, [3, 4, 5]),
        ({"member": FROM_ONE.assign_coords(member=[f"r{n}" for n in range(12)])}, [3, 4, 5]),
        ({"trajectory": BACKWARD.to_series().rename(lambda n: 9000 + n).rename_axis("station")}, [0, 1]),
        ({"trajectory": BACKWARD}, [34, 35]),
        ({"trajectory": BACKWARD.to_series()[1:]}, [34]),
    ],
)
def test_masks_and_repeats_select_alike_in_every_method(job, tmp_path, selection, expected):
    assert by_each_method(job, tmp_path / "out.nc", **selection) == [expected] * 3


@pytest.mark.parametrize(
    ("selection", "words"),
    [
        ({"ids": BACKWARD.to_series().rename_axis(None)}, "out of order"),
        ({"ids": BACKWARD.values * 1}, "look like a mask"),
        ({"member": BACKWARD[:12]}, "lies along `trajectory`"),
        ({"member": FROM_ONE[::-1]}, "out of order"),
        ({"member": FROM_ONE[:3]}, "a mask of 12 truths"),
        ({"member": range(30_000)}, "within 0:12"),
        ({"member": range(0, 60_000, 2)}, "from 0 to 11"),
    ],
)
def test_doubtful_masks_are_refused(job, tmp_path, selection, words):
    with pytest.raises(tw.BadInput, match=words):
        job.export(tmp_path / "out.nc", **selection)


def test_an_exports_times_keep_their_fractions_of_a_second(lab, tmp_path):
    globe().to_netcdf(tmp_path / "wind.nc")
    time = {"runtime": 60, "step": 0.003125, "record_every": 0.003125}
    spec = {
        "field": {"files": [tmp_path / "wind.nc"]},
        "time": time,
        "particles": {"count": 1},
        "physics": {"name": "rk4"},
    }
    times = ["2020-01-01T00:00:00.1Z", "2020-01-01T00:00:50.015625Z"]
    assert lab.submit(spec).wait(progress=False).dataset(time=times).tidewright_times == ",".join(times)


@pytest.mark.parametrize("seed", range(int(os.environ.get("SELECTIONS", 6))))
def test_a_generated_selection_gives_its_records_both_ways(job, tmp_path, seed):
    draw = random.Random(seed)
    first, members = draw.randrange(30), draw.choices(range(12), k=8)
    run, tenths = range(first, draw.randint(first + 1, 36)), sorted(draw.sample(range(11), 3))
    ids = [*draw.choices(range(36), k=9), 3 * members[0]]
    lone, since, until = (tenth / 10 for tenth in tenths)
    variables = draw.sample(["x", "y", "z"], draw.randint(1, 3))

    def typed(numbers):
        return ",".join(f"{number:0{draw.randint(1, 3)}}" for number in numbers)

    def held(numbers, count):
        return draw.choice([list, tuple, np.array, pd.Series, lambda x: np.isin(range(count), x)])(numbers)

    options = [f"--ids={typed(ids)},{run.start}:{run.stop}", f"--members={typed(members)}"]
    options += [f"--time={since}/{until},{lone}", f"--variables={','.join(variables)}"]
    tidewright("export", job.id, "--cluster", job.cluster.file, "-o", tmp_path / "typed.nc", *options)
    real = draw.choice([float, np.float32])
    given = {"member": held(members, 12), "time": [slice(real(since), real(until)), real(lone)], "variables": variables}
    job.export(tmp_path / "given.nc", ids=held([*ids, *run], 36), **given)
    lazy = job.dataset(trajectory=sorted({*ids, *run}), **given | {"member": sorted({*members})})

    rows = sorted(each for each in {*ids, *run} if each // 3 in members)
    right = job.dataset().isel(trajectory=rows, obs=[tenths[0], *range(tenths[1], tenths[2] + 1)]).load()
    for found in (tw.open_dataset(tmp_path / "typed.nc"), tw.open_dataset(tmp_path / "given.nc"), lazy):
        assert found.trajectory.values.tolist() == rows and {*"xyz"} & {*found.variables} == {*variables}
        for name in ("time", *variables):
            assert found[name].values[found.time.notnull()].tolist() == right[name].values.ravel().tolist()
