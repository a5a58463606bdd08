"""ICON's GRIB on model levels, as the DWD publishes it: a file for each variable, level and time, and HHL once."""

import numpy as np
import pytest
import tidewright as tw
from plain_winds import end_of, grib_message, job_for, refusal, write_grib

DEGREE = np.radians(6_371_229)
# The ground rises to the north, and the lower levels with it.
HALVES = np.array([12000, 8000, 5000, 3000, 1500, 600, 0.0])[:, None, None]
HALVES = HALVES + (1 - HALVES / 12000) * 100 * np.arange(10, -1, -1.0)[:, None]
FULLS = (HALVES[1:] + HALVES[:-1]) / 2
DWD = {"centre": 78, "tablesVersion": 19}
HEIGHT = {"parameterCategory": 3, "parameterNumber": 6, "typeOfSecondFixedSurface": 101}


def message(name, level, hour, values, **keys):
    if name in "uv" and not keys:
        keys = {"typeOfSecondFixedSurface": 150, "scaleFactorOfSecondFixedSurface": 0}
        keys["scaledValueOfSecondFixedSurface"] = level + 1
    first = {
        "typeOfFirstFixedSurface": 150,
        "scaleFactorOfFirstFixedSurface": 0,
        "scaledValueOfFirstFixedSurface": level,
    }
    keys = DWD | {"genVertHeightCoords": 1, "NV": 6} | first | keys | {"nlev": 7, "numberOfVGridUsed": 4}
    return grib_message(name, 1, 0, hour, values, **keys)


def published(folder, first=1, lacking=()):
    files = {"HSURF": grib_message("u", 1, 0, 0, HALVES[-1], **DWD, **HEIGHT)}
    for level in range(first, 8):
        files[f"HHL_{level}"] = message("u", level, 0, HALVES[level - 1], **HEIGHT)
        for hour in 0, 1, 2:
            files[f"W_{hour}_{level}"] = message("wz", level, hour, 0.01)
            if level < 7:
                files[f"U_{hour}_{level}"] = message("u", level, hour, 5 + FULLS[level - 1] / 1000)
                files[f"V_{hour}_{level}"] = message("v", level, hour, 0)
    for name, content in files.items():
        if not name.startswith(lacking):
            write_grib(folder / f"{name}.grib2", [content])
    return job_for(folder, "*.grib2", seed=(2, 5, 2000), wind=None)


@pytest.mark.parametrize("first", [1, 3])
def test_it_needs_no_key(tmp_path, first):
    east = 7200 * (5 + 2.036) / DEGREE / np.cos(np.radians(5))
    assert end_of(published(tmp_path, first)) == pytest.approx((2 + east, 5, 2072), rel=1e-5)


@pytest.mark.parametrize(("lacking", "said"), [("HHL", "add the file that has HHL"), ("HHL_4", "half levels")])
def test_every_height_is_needed(tmp_path, lacking, said):
    assert said in refusal(published(tmp_path, lacking=lacking))


@pytest.mark.parametrize(
    "lacking", ["HSURF", ("HHL_7", *(f"{n}_{h}_{6 + (n == 'W')}" for n in "UVW" for h in range(3)))]
)
def test_the_ground_is_hsurf_or_else_the_lowest_half_level(tmp_path, lacking):
    published(tmp_path, lacking=lacking)
    field = {"files": [str(tmp_path / "*.grib2")]}
    path = tw.trace(
        "rk4", field, count=1, region=[[2, 2], [5, 5]], height=1500, runtime="1h", step="1h", progress=False
    )
    assert path.z.values.flat[0] == pytest.approx(2000, abs=0.1)


@pytest.mark.parametrize(
    "keys", [{"wind": None}, {"wind": ["u", "v", "wz"], "level_heights": "HHL", "w_positive": "up"}]
)
def test_the_heights_may_have_a_file_for_each_time(tmp_path, keys):
    for hour in 0, 1, 2:
        files = {
            "HSURF": [grib_message("u", 1, 0, hour, HALVES[-1], **DWD, **HEIGHT)],
            "HHL": [message("u", k + 1, hour, half, **HEIGHT) for k, half in enumerate(HALVES)],
            "U": [message("u", k + 1, hour, 5 + full / 1000) for k, full in enumerate(FULLS)],
            "V": [message("v", k + 1, hour, 0) for k in range(6)],
            "W": [message("wz", k + 1, hour, 0.01) for k in range(7)],
        }
        for name, messages in files.items():
            write_grib(tmp_path / f"{name}_{hour}.grib2", messages)
    job = job_for(tmp_path, "*.grib2", seed=(2, 5, 2000), **keys)
    east = 7200 * (5 + 2.036) / DEGREE / np.cos(np.radians(5))
    assert end_of(job) == pytest.approx((2 + east, 5, 2072), rel=1e-5)
    (tmp_path / "HHL_1.grib2").unlink()
    assert "keep it in one file" in refusal(job)
