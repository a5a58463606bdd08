"""Small winds whose paths are known in closed form, and a job of two hours that traces one particle."""

from datetime import UTC, datetime

import eccodes
import numpy as np
import stores
import tomli_w
import xarray
from harness import tidewright


def flat(u=10.0, hours=(0, 1, 2), points=8):
    """One level on a square of 1,000 km. The wind along y is 1 m/s."""
    axis, shape = np.linspace(0, 1e6, points), (len(hours), points, points)
    return xarray.Dataset(
        {
            name: (("time", "y", "x"), np.broadcast_to(np.float32(speed), shape).copy(), {"units": "m/s"})
            for name, speed in (("u", u), ("v", 1))
        },
        {"time": ("time", np.float64(hours), {"units": "hours since 2020-01-01"})}
        | {name: (name, axis, {"units": "m"}) for name in "yx"},
    )


def box():
    """The same on four heights, rising by 0.1 m/s."""
    winds = flat().expand_dims(z=[0.0, 1000, 2000, 3000], axis=1).copy(deep=True)
    winds.z.attrs = {"units": "m", "standard_name": "height", "positive": "up"}
    return winds.assign(w=xarray.full_like(winds.u, 0.1).assign_attrs(standard_name="upward_air_velocity"))


def by_hour(speeds):
    return np.float32(speeds)[:, None, None]


def forecasts():
    """Hourly, and each for two hours ahead."""
    winds = flat(u=by_hour(10 + 5 * np.arange(8)), hours=range(8))
    winds.time.attrs["standard_name"] = "forecast_reference_time"
    return winds.assign_coords(step=([], 2.0, {"units": "hours", "standard_name": "forecast_period"}))


def grib_message(name, surface, level, hour, values, **keys):
    """Of GRIB 2, on ten degrees square. `keys` are set last."""
    handle = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2")
    usual = {
        "dataDate": 20200101,
        "dataTime": 0,
        "forecastTime": hour,
        "parameterCategory": 2,
        "parameterNumber": {"u": 2, "v": 3, "wz": 9}[name],
    }
    usual |= {
        "typeOfFirstFixedSurface": surface,
        "scaleFactorOfFirstFixedSurface": 0,
        "scaledValueOfFirstFixedSurface": level,
    }
    usual |= {"Ni": 11, "Nj": 11, "iDirectionIncrementInDegrees": 1, "jDirectionIncrementInDegrees": 1}
    usual |= {"latitudeOfFirstGridPointInDegrees": 10, "latitudeOfLastGridPointInDegrees": 0}
    usual |= {"longitudeOfFirstGridPointInDegrees": 0, "longitudeOfLastGridPointInDegrees": 10}
    for key, value in [*usual.items(), *keys.items()]:
        eccodes.codes_set(handle, key, value)
    eccodes.codes_set_values(handle, np.broadcast_to(np.float64(values), (11, 11)).flatten())
    message = eccodes.codes_get_message(handle)
    eccodes.codes_release(handle)
    return message


def write_grib(path, messages):
    path.write_bytes(b"".join(messages))


def index_page(request):
    path = request.server.root / request.path.lstrip("/")
    if not path.is_dir():
        return False
    if not request.path.endswith("/"):
        return request.reply(301, Location=request.path + "/")
    links = "".join(f'<a href="{each.name}">{each.name}</a>' for each in path.iterdir())
    return request.reply(200, f"<html>{links}</html>".encode(), Content_Type="text/html")


def job_for(folder, pattern, seed=(1e5, 1e5, 0), start_h=0, wind="uv", **field):
    (folder / "seeds.csv").write_text("x,y,z\n{},{},{}\n".format(*seed))
    job = {
        "field": {"files": [pattern]} | ({"wind": list(wind)} if wind else {}) | field,
        "time": {"start": datetime(2020, 1, 1, start_h, tzinfo=UTC), "runtime": "2h", "step": "600s"},
        "particles": {"file": "seeds.csv"},
        "physics": {"name": "rk4"},
    }
    (folder / "job.toml").write_text(tomli_w.dumps(job))
    return folder / "job.toml"


def _reference(job, env, expect):
    return tidewright("reference", job, env=stores.NO_AWS | {"HOME": str(job.parent)} | (env or {}), expect=expect)


def last_place(csv):
    return [float(number) for number in csv.split()[-1].split(",")[2:5]]


def end_of(job, env=None, may_fail=False):
    """None if it may fail, and does."""
    done = _reference(job, env, None if may_fail else 0)
    assert done.returncode in (0, 1, 2), done.stderr
    return None if done.returncode else last_place(done.stdout)


def refusal(job, env=None):
    return _reference(job, env, 2).stderr
