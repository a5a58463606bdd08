"""Heights for each point that are not what they seem, or that do not belong to the winds' levels."""

import eccodes
import numpy as np
import pytest
import tidewright as tw
import xarray as xr
from harness import Reference, tidewright
from mountains import (
    SEEDS,
    assert_near,
    ends,
    exact_ends,
    icon,
    job_of,
    lambert,
    on_pressures,
    pressure_at,
    records,
    wrf,
)

EVERY_OTHER, BACKWARD = slice(None, None, 2), slice(None, None, -1)
KEYS = {"wind": list("uvw"), "level_heights": "h", "w_positive": "up"}


def complaint(folder, parts, seeds=SEEDS, **keys):
    return tidewright("reference", job_of(folder, parts, seeds, **keys), expect=2).stderr


def wrf_with_etas():
    half = np.tile(1 - np.linspace(0, 1, 13) ** 1.6, (3, 1))
    full = (half[:, 1:] + half[:, :-1]) / 2
    data = wrf(60, 56)
    data["COSALPHA"] = (data.XLONG.dims, [np.cos(lambert(60, 56)[2])] * 3)
    return data.assign(ZNW=(("Time", "bottom_top_stag"), half), ZNU=(("Time", "bottom_top"), full))


def test_half_levels_that_xarray_joined_with_the_full_ones(tmp_path):
    data = icon().drop_vars("z_ifc")
    joined = xr.merge([data.drop_dims("height_2"), data[["w"]].rename(height_2="height")], join="outer")
    assert "half levels are joined" in complaint(tmp_path, [joined])
    corner = (joined.lon < joined.lon.quantile(0.6)) | (joined.lat < joined.lat.quantile(0.6))
    assert "half levels are joined" in complaint(tmp_path, [joined.where(corner)])


def test_merged_heights_of_another_run(tmp_path):
    data = icon()
    data.z_ifc.values *= 1.3
    assert "not midway" in complaint(tmp_path, [data])


def of_no_producer():
    data = icon().drop_vars(["height", "height_2"]).drop_attrs(deep=False)
    return data.rename(height="lev", height_2="ilev", z_mc="h", z_ifc="half", topography_c="orog")


def above_the_ground(**marks):
    data = of_no_producer()
    return data.assign(h=(data.h.dims, (data.h - data.orog).values, marks | {"units": "m"}))


@pytest.mark.parametrize(
    ("cut", "words"),
    [
        ({"west_east": EVERY_OTHER, "west_east_stag": EVERY_OTHER}, "faces are not those"),
        ({"bottom_top": EVERY_OTHER, "bottom_top_stag": EVERY_OTHER}, "ZNU and ZNW"),
        ({"bottom_top": slice(11), "bottom_top_stag": slice(1, 13)}, "ZNU and ZNW"),
        ({"bottom_top": BACKWARD}, "ZNU and ZNW"),
        (dict.fromkeys(["west_east", "west_east_stag", "south_north", "south_north_stag"], BACKWARD), "COSALPHA"),
    ],
)
def test_wrfs_centres_must_be_midway_between_its_faces(tmp_path, cut, words):
    assert words in complaint(tmp_path, wrf_with_etas().isel(cut))
    with xr.open_dataset(tmp_path / "0.nc") as data, pytest.raises(tw.BadInput, match=words):
        tw.trace("rk4", data, {"x": [10], "y": [45], "z": [3000]}, runtime="2h", step=120, longest_interval="2h")


@pytest.mark.parametrize("cut", [BACKWARD, slice(1, None), slice(-1)])
def test_wrfs_levels_may_be_cut_together(tmp_path, cut):
    data = wrf_with_etas().isel(bottom_top=cut, bottom_top_stag=cut)
    assert_near(ends(job_of(tmp_path, data)), exact_ends(SEEDS), 10, 0.2)


def test_every_other_level_of_icon_has_no_half_levels(tmp_path):
    assert "half levels around" in complaint(tmp_path, icon().isel(height=slice(1, None, 2), height_2=EVERY_OTHER))


def test_as_many_half_levels_as_full_ones_in_a_file_of_their_own(tmp_path):
    data = of_no_producer()
    assert_near(ends(job_of(tmp_path, [data.drop_vars("w"), data[["w"]]], **KEYS)), exact_ends(SEEDS), 5, 0.05)
    assert "half levels around" in complaint(tmp_path, [data.drop_vars("w"), data[["w"]].isel(ilev=slice(12))], **KEYS)
    data = icon().rename(w="wz")
    parts = [data.drop_vars("wz"), data[["wz"]].isel(height_2=slice(12)).rename(height_2="height")]
    assert "half levels around" in complaint(tmp_path, parts, wind=["u", "v", "wz"], w_positive="up")


@pytest.mark.parametrize(
    "marks",
    [
        {"long_name": "height above surface"},
        {"long_name": "Height over the terrain"},
        {"long_name": "height (m a.g.l.)"},
        {"comment": "above ground"},
        {"standard_name": "height", "long_name": "geometric height"},
    ],
)
def test_heights_that_are_said_to_be_above_the_ground(tmp_path, marks):
    assert "height above the ground" in complaint(tmp_path, above_the_ground(**marks), **KEYS)
    parts = [of_no_producer().isel(time=[0]), above_the_ground(**marks).isel(time=[1, 2])]
    assert "height above the ground" in complaint(tmp_path, parts, **KEYS)


@pytest.mark.parametrize("order", [slice(None), BACKWARD])
def test_the_ground_shows_that_heights_are_above_it(tmp_path, order):
    keys = KEYS | {"ground_height": "orog"}
    assert "its lowest level is at" in complaint(tmp_path, above_the_ground().isel(lev=order, ilev=order), **keys)
    sound = of_no_producer().isel(lev=order, ilev=order)
    sound.h.encoding["chunksizes"], sound.orog.encoding["chunksizes"] = (5, 10, 20), (30, 7)
    assert_near(ends(job_of(tmp_path, sound, **keys)), exact_ends(SEEDS), 5, 0.05)


def grib_message(values, hour, level, kind, category, number):
    message = eccodes.codes_grib_new_from_samples("GRIB2")
    keys = {"centre": 78, "tablesVersion": 19, "Ni": 65, "Nj": 49, "bitsPerValue": 24, "forecastTime": hour}
    for name, degrees in {"longitude": (8, 12), "latitude": (46.5, 43.5)}.items():
        keys |= {f"{name}OfFirstGridPointInDegrees": degrees[0], f"{name}OfLastGridPointInDegrees": degrees[1]}
    keys |= {f"{axis}DirectionIncrementInDegrees": 0.0625 for axis in "ij"}
    keys |= {"parameterCategory": category, "parameterNumber": number, "NV": 6}
    keys |= {"typeOfFirstFixedSurface": 150, "typeOfSecondFixedSurface": kind}
    keys |= {"scaleFactorOfFirstFixedSurface": 0, "scaledValueOfFirstFixedSurface": level}
    for key, value in keys.items():
        eccodes.codes_set(message, key, value)
    eccodes.codes_set_values(message, values.ravel().astype(float))
    return eccodes.codes_get_message(message)


def test_full_and_half_levels_in_one_grib_file(tmp_path):
    data, codes = icon().isel(time=0), {"u": (150, 2, 2), "v": (150, 2, 3), "w": (255, 2, 9), "z_ifc": (101, 3, 6)}
    (tmp_path / "a.grib").write_bytes(
        b"".join(
            grib_message(values, hour, k + 1, *code)
            for name, code in codes.items()
            for hour in (0, 2)
            for k, values in enumerate(data[name].values)
        )
    )
    job = job_of(tmp_path, [], files=["a.grib"], wind=["u", "v", "wz"], level_heights="HHL", w_positive="up")
    assert_near(ends(job), exact_ends(SEEDS), 5, 0.05)


def test_depths_are_no_heights(tmp_path):
    data = of_no_producer()
    data.h.attrs["positive"] = "down"
    assert "a depth" in complaint(tmp_path, data, **KEYS)


@pytest.mark.parametrize("without", [[], ["HGT"]])
def test_missing_heights_of_the_lowest_model_levels_end_a_particle_among_them(tmp_path, without):
    data = wrf().drop_vars(without)
    data.PH[2, :9] = np.nan
    job = job_of(tmp_path, data, SEEDS[::3])
    assert np.ptp(records(job)["time"]) == 3000
    assert Reference(job, "--fast").digest == Reference(job).digest


@pytest.mark.parametrize("keys", [{"wind": list("uvw")}, {"wind": ["u", "v", "omega"], "surface_pressure": "sp"}])
def test_the_temperature_must_be_the_airs_own_on_levels(tmp_path, keys):
    data, seeds = on_pressures(is_map=False, is_hybrid=False), [(10, 45, pressure_at(3000))]
    data["t2m"] = data.t.isel(lev=0, drop=True)
    data["theta"] = data.t.assign_attrs(standard_name="air_potential_temperature")
    assert "it has no levels" in complaint(tmp_path, data, seeds, temperature="t2m", **keys)
    assert "potential temperature" in complaint(tmp_path, data, seeds, temperature="theta", **keys)
