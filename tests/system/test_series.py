"""A run crosses only the series' own step, unless the job states a longer interval."""

import cftime
import numpy as np
import pytest
import tomli_w
import xarray as xr
from harness import tidewright
from test_files_misread import printed_keys
from test_files_refused import refused
from wind_files import traced

EPOCH = "2020-01-01"


def turning(hours, calendar="standard", units=f"hours since {EPOCH}", dtype="f8"):
    """10 m/s, and a whole turn a day, so that a parcel is back after each."""
    hours = np.array(hours, float)
    angle, on = 2 * np.pi * hours[:, None, None] / 24 + np.zeros((2, 2)), ("time", "y", "x")
    times = cftime.date2num(cftime.num2date(hours, f"hours since {EPOCH}", calendar), units, calendar)
    return xr.Dataset(
        {"u": (on, 10 * np.cos(angle), {"units": "m/s"}), "v": (on, 10 * np.sin(angle), {"units": "m/s"})},
        {"time": ("time", np.array(times, dtype), {"units": units, "calendar": calendar})}
        | {name: (name, [-1e9, 1e9], {"units": "m"}) for name in "xy"},
    )


def job_on(folder, data, start_h=0, end_h=24, **keys):
    """A file for each snapshot. With no start, the run begins with the data."""
    folder.mkdir(exist_ok=True)
    for record in range(data.sizes["time"]):
        data.isel(time=[record]).to_netcdf(folder / f"{record}.nc")
    (folder / "seeds.csv").write_text("x,y,z\n0,0,0\n")
    time = {"runtime": f"{end_h - (start_h or 0)}h", "step": "1h"}
    if start_h is not None:
        time["start"] = cftime.num2date(start_h, f"hours since {EPOCH}", data.time.calendar).isoformat()
    field = {"source": "netcdf", "files": ["*.nc"], "wind": ["u", "v"]} | keys
    job = {"field": field, "time": time, "particles": {"file": "seeds.csv"}, "physics": {"name": "rk4"}}
    (folder / "job.toml").write_text(tomli_w.dumps(job))
    return folder / "job.toml"


def described(job):
    return tidewright("describe", job).stdout


def as_means(data, begins, ends):
    data = data.assign(time_bnds=(("time", "two"), np.transpose([begins, ends])))
    data.time.attrs["bounds"] = "time_bnds"
    for name in "uv":
        data[name].attrs["cell_methods"] = "time: mean"
    return data


HOLED = [*range(6), *range(18, 25)]


def test_a_whole_series_brings_the_parcel_back(tmp_path):
    assert np.hypot(*traced(job := job_on(tmp_path, turning(range(25))))[-1, 2:4]) < 1
    assert "step of the series: 1h, with no gap in the run" in described(job)


@pytest.mark.parametrize(("start_h", "end_h"), [(0, 24), (24, 0), (None, 24), (7, 9), (4, 6), (19, 17)])
def test_lost_files_are_not_bridged(tmp_path, start_h, end_h):
    job = job_on(tmp_path, turning(HOLED), start_h, end_h)
    refused(job, "5.nc", "between 2020-01-01T05:00:00Z and 2020-01-01T18:00:00Z", 'longest_interval = "13h"')


@pytest.mark.parametrize(
    "hours", [[0, 1, 24], [0, 11, 24], [0, 2, 4, 6, 7, 8, 10], [0, 1, 2, 3, 6, 9, 12], [0, 0.25, 0.5, 1, 1.25]], ids=str
)
def test_the_printed_line_lets_an_uneven_series_be_traced(tmp_path, hours):
    data, end_h = turning(hours), int(hours[-1])
    data.u[:] = np.array(hours)[:, None, None]
    (keys,) = printed_keys(job_on(tmp_path, data, 0, end_h))
    assert traced(job_on(tmp_path, data, 0, end_h, **keys))[-1, 2] == pytest.approx(3600 * end_h**2 / 2)


@pytest.mark.parametrize("hours", [HOLED, [0, 12, 24], [0, 24]], ids=str)
def test_the_key_holds_a_series_to_what_it_states(tmp_path, hours):
    refused(job_on(tmp_path, turning(hours), longest_interval="6h"), "at most 6h, by the key longest_interval")


@pytest.mark.parametrize("value", ["-1h", "0s", "soon", True])
def test_an_interval_that_makes_no_sense(tmp_path, value):
    refused(job_on(tmp_path, turning([0, 24]), longest_interval=value), "field.longest_interval")


@pytest.mark.parametrize(("start_h", "end_h"), [(0, 5), (18, 24), (24, 18)])
def test_a_gap_outside_the_run(tmp_path, start_h, end_h):
    job = job_on(tmp_path / "holed", turning(HOLED), start_h, end_h)
    np.testing.assert_array_equal(traced(job), traced(job_on(tmp_path / "all", turning(range(25)), start_h, end_h)))
    assert "no gap in the run and 1 outside it" in described(job)


def test_a_first_and_a_last_record_that_are_off_the_step(tmp_path):
    data = turning(hours := np.array([0, 12, 36, 60, 84, 91]))
    refused(job_on(tmp_path / "a", data, 12, 84), "its step is 12h")  # which may be what is left of one
    assert "series: 1d" in described(job_on(tmp_path / "b", as_means(data, hours - 12, hours + 12), 12, 84))
    data = turning([2, 12, 36, 60, 84, 91])
    assert "series: 1d" in described(job_on(tmp_path / "c", data, 12, 84))
    refused(job_on(tmp_path / "c", data, 2, 84), "longest_interval")


@pytest.mark.parametrize("calendar", ["standard", "noleap", "all_leap", "julian", "360_day"])
@pytest.mark.parametrize(("months", "place"), [(1, "first"), (1, "middle"), (1, "last"), (3, "middle"), (12, "first")])
def test_months_seasons_and_years_are_even(tmp_path, calendar, months, place):
    firsts = [cftime.datetime(2020 + n * months // 12, n * months % 12 + 1, 1, calendar=calendar) for n in range(16)]
    edges = cftime.date2num(firsts, f"hours since {EPOCH}", calendar)
    hours = {"first": edges[:-1], "middle": (edges[:-1] + edges[1:]) // 2, "last": edges[1:] - 24}[place]
    span = int(hours[0]), int(hours[-1])
    assert "with no gap in the run," in described(job_on(tmp_path / "all", turning(hours, calendar), *span))
    refused(job_on(tmp_path / "holed", turning(np.delete(hours, 2), calendar), *span), "longest_interval")


@pytest.mark.parametrize("rounding", ["floats", "floats saved as doubles", "three decimals", "a model's steps"])
def test_times_that_were_rounded_are_even(tmp_path, rounding):
    data = turning(range(26), units="days since 1900-01-01")
    days = data.time.values
    rounded = {
        "floats": days.astype("f4"),
        "floats saved as doubles": days.astype("f4").astype("f8"),
        "three decimals": days.round(3),
        "a model's steps": days + np.arange(26) * 37 % 90 / 86400,
    }
    data = data.assign_coords(time=data.time.copy(data=rounded[rounding]))
    assert "no gap" in described(job_on(tmp_path / "all", data))
    refused(job_on(tmp_path / "holed", data.drop_isel(time=9)), "longest_interval")


def test_means_of_ten_days_are_whole_by_their_bounds(tmp_path):
    edges = 24 * np.array([0, 10, 20, 31, 41, 51, 60, 70])
    data = turning(edges[:-1])
    refused(job_on(tmp_path / "bare", data, 0, 1440), "longest_interval")
    means = as_means(data, edges[:-1], edges[1:])
    for name, span, keys in ("labels", (0, 1440), {"time_coordinate": "time"}), ("middles", (120, 1560), {}):
        assert "no gap" in described(job_on(tmp_path / name, means, *span, **keys))
        refused(job_on(tmp_path / f"holed {name}", means.drop_isel(time=3), *span, **keys), "longest_interval")


def test_bounds_show_the_step_that_two_snapshots_cannot(tmp_path):
    assert "no gap" in described(job_on(tmp_path, as_means(turning([0, 24]), [-12, 12], [12, 36])))
    refused(job_on(tmp_path, as_means(turning([0, 24]), [-3, 21], [3, 27])), "6h, by the bounds of a mean")


def bytes_in(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


@pytest.mark.parametrize("every", [2, 24])
def test_on_trust_a_series_that_is_even_after_its_losses(tmp_path, every):
    job_on(tmp_path / "lost", turning(range(25)).isel(time=slice(None, None, every)))
    job_on(tmp_path / "sound", turning(range(0, 25, every)))
    assert bytes_in(tmp_path / "lost") == bytes_in(tmp_path / "sound")


def test_on_trust_a_lost_first_file_of_a_job_with_no_start(tmp_path):
    job = job_on(tmp_path / "lost", turning(range(25)).isel(time=slice(1, None)), None, 6)
    job_on(tmp_path / "sound", turning(range(1, 25)), None, 6)
    assert bytes_in(tmp_path / "lost") == bytes_in(tmp_path / "sound")
    assert "start of the run: 2020-01-01T01:00:00Z, by the first snapshot" in described(job)


def test_a_coarsened_file_keeps_bounds_that_say_nothing_of_its_step(tmp_path):
    hours = 24 * np.arange(4)
    means = as_means(turning(hours), hours - 12, hours + 12).coarsen(time=2).mean()
    means.to_netcdf(tmp_path / "both")
    assert "series: 2d" in described(job_on(tmp_path, means, 12, 60, files=["both"]))
