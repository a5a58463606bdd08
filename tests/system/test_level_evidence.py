"""Which dimension is z, what its levels are, and which way they run: each on evidence, or by a key."""

import shutil

import numpy as np
import pytest
import stores
import tidewright as tw
import xarray as xr
from harness import tidewright
from model_levels import records, write_job
from other_formats import write_zarr
from test_levels import advised, refused

TIME = ("time", [0.0, 6], {"units": "hours since 2020-01-01"})
SEED = [(5, 45, 500)]
EAST = 5 + np.degrees(20 * 21600 / 6_371_229 / np.cos(np.radians(45)))


def globe(name="level", labels=(300.0, 500, 850), **attributes):
    """u is 20 m/s on the middle level."""
    on = ("time", name, "lat", "lon")
    u = np.broadcast_to(np.array([10.0, 20, 40])[:, None, None], (2, 3, 3, 4))
    return xr.Dataset(
        {"u": (on, u, {"units": "m/s"}), "v": (on, 0 * u, {"units": "m/s"})},
        {
            "time": TIME,
            name: (name, np.array(labels), attributes),
            "lat": ("lat", [40.0, 45, 50], {"units": "degrees_north"}),
            "lon": ("lon", [0.0, 10, 20, 30], {"units": "degrees_east"}),
        },
    )


def job_of(folder, data, seeds=SEED, **field):
    data.to_netcdf(folder / "a.nc")
    return write_job(folder, seeds, field={"wind": [name for name in "uvw" if name in data]} | field)


def assert_on_the_middle_level(job):
    assert records(job).lon.iloc[-1] == pytest.approx(EAST)


@pytest.mark.parametrize(
    ("name", "attributes"),
    [
        ("k", {"units": "K", "axis": "Z"}),
        ("k", {"units": "kg m-3", "positive": "down"}),
        ("k", {"units": "kg m-3", "cartesian_axis": "Z"}),
        ("k", {"units": "K", "standard_name": "air_potential_temperature"}),
        ("k", {"units": "kg m-3", "standard_name": "sea_water_sigma_theta"}),
        ("k", {"units": "km"}),
        ("k", {"units": "mb"}),
        ("theta_lev", {"units": "K"}),
    ],
)
def test_a_dimension_is_z_on_evidence(tmp_path, name, attributes):
    assert_on_the_middle_level(job_of(tmp_path, globe(name, **attributes)))


@pytest.mark.parametrize(
    ("name", "units"), [("age", "a"), ("theta", "K"), ("representative", "K"), ("clever", "%"), ("k", None)]
)
def test_a_place_among_the_dimensions_is_no_evidence(tmp_path, name, units):
    data = globe(name, **({"units": units} if units else {}))
    refused(job := job_of(tmp_path, data), f'"{name}"', "select one")
    assert_on_the_middle_level(job := job_of(tmp_path, data, **advised(job, "levels")))
    assert f"z: {name}, by [field] levels" in tidewright("describe", job).stdout


@pytest.mark.parametrize("has_count", [False, True])
def test_levels_may_lie_beside_their_dimension(tmp_path, has_count):
    data = globe("k", [0, 1, 2]).assign_coords(
        dp=("k", [200.0, 275, 350], {"units": "hPa"}),
        p=("k", [300.0, 500, 850], {"units": "hPa", "standard_name": "air_pressure"}),
    )
    assert_on_the_middle_level(job_of(tmp_path, data if has_count else data.drop_vars("k")))


def test_x_may_come_before_y_if_their_names_say_so(tmp_path):
    u = np.broadcast_to(np.array([0.0, 1, 2]), (2, 3, 3))
    axes = {name: (name, [0.0, 1e5, 2e5], {"units": "m"}) for name in ("xpos", "ypos")}
    on = ("time", "xpos", "ypos")
    data = xr.Dataset({"u": (on, u, {"units": "m/s"}), "v": (on, 0 * u, {"units": "m/s"})}, {"time": TIME} | axes)
    assert records(job_of(tmp_path, data, [(0, 1e5, 0)])).x.iloc[-1] == pytest.approx(21600)


UNEXPLAINED = {
    "both": {"acoef": ("level", [100.0, 50, 0], {"units": "hPa"}), "bcoef": ("level", [0.2, 0.45, 0.85])},
    "a pressure": {"first": ("level", [100.0, 50, 0], {"units": "hPa"})},
    "a share": {"second": ("level", [0.2, 0.45, 0.85], {"units": "dimensionless"})},
    "at each time": {"second": (("time", "level"), [[0.2, 0.45, 0.85]] * 2)},
    "on half levels": {"second": ("edge", [0.0, 0.3, 0.6, 1])},
}


@pytest.mark.parametrize("case", UNEXPLAINED)
def test_unexplained_arrays_along_unmarked_levels_need_the_key(tmp_path, case):
    data = globe(units="hPa").assign(UNEXPLAINED[case])
    assert_on_the_middle_level(job_of(tmp_path, data, **advised(job_of(tmp_path, data), "levels")))
    data.level.attrs["standard_name"] = "air_pressure"
    assert_on_the_middle_level(job_of(tmp_path, data))


def test_python_is_told_its_keyword():
    data = xr.decode_cf(globe(units="hPa").assign(UNEXPLAINED["both"]))
    how = {"lon": 5, "lat": 45, "z": 500, "runtime": "6h", "step": "1h", "progress": False}
    with pytest.raises(tw.BadInput, match='levels ?= ?"as labelled"'):
        tw.trace(tw.rk4, data, **how)
    assert tw.trace(tw.rk4, data, levels="as labelled", **how).lon[0, -1] == pytest.approx(EAST)


def test_heights_with_a_share_along_them_need_the_key(tmp_path):
    data = globe(units="m").assign(decay=("level", [0.9, 0.5, 0.1]))
    assert_on_the_middle_level(job_of(tmp_path, data, **advised(job_of(tmp_path, data), "levels")))


@pytest.mark.parametrize("units", ["hPa", "m"])
def test_explained_arrays_need_no_key(tmp_path, units):
    data = globe(units=units).assign(
        level_bnds=(("level", "nb"), [[200.0, 400], [400, 700], [700, 1000]]),
        dz=("level", [0.2, 0.3, 0.4], {"units": "km"}),
        mean_t=(("time", "level"), [[230.0, 250, 280]] * 2, {"units": "K"}),
        cloud=("level", [0.1, 0.2, 0.3], {"standard_name": "cloud_area_fraction_in_atmosphere_layer"}),
        mask=(("level", "other_y", "other_x"), np.random.default_rng(0).random((3, 4, 4))),
    )
    assert_on_the_middle_level(job_of(tmp_path, data))


@pytest.mark.parametrize("units", [{}, {"height": "m"}])
@pytest.mark.parametrize("labels", [(1.0, 2, 3), (60.0, 70, 80)])
def test_the_numbers_of_icons_levels_are_no_heights(tmp_path, labels, units):
    data = globe("height", labels, standard_name="height", long_name="generalized_height", axis="Z")
    seeds = [(5, 45, labels[1])]
    refused(job := job_of(tmp_path, data, seeds, units=units), "ICON", "only numbers")
    assert_on_the_middle_level(job_of(tmp_path, data, seeds, **advised(job, "levels")))


def test_units_in_the_job_do_not_make_a_count_a_measure(tmp_path):
    data, seeds = globe("height", [1, 2, 3]), [(5, 45, 2)]
    line = advised(job_of(tmp_path, data, seeds, units={"height": "m"}), "levels")
    assert_on_the_middle_level(job_of(tmp_path, data, seeds, units={"height": "m"}, **line))
    assert_on_the_middle_level(job_of(tmp_path, globe("height", [1, 2, 3], units="m"), seeds))
    assert_on_the_middle_level(job_of(tmp_path, globe("height"), units={"height": "m"}))


@pytest.mark.parametrize("metadata", ["none", "stale"])
def test_a_store_that_cannot_be_listed_needs_a_standard_name_or_the_key(tmp_path, metadata):
    plain, marked = globe(units="hPa"), globe(units="hPa", standard_name="air_pressure")
    write_zarr(tmp_path / "plain.zarr", plain, 2)
    write_zarr(tmp_path / "marked.zarr", marked, 2, metadata == "stale")
    write_zarr(tmp_path / "hybrid.zarr", plain.assign(UNEXPLAINED["both"]), 2, False)
    if metadata == "stale":
        shutil.copy(tmp_path / "plain.zarr/.zmetadata", tmp_path / "hybrid.zarr")
    else:
        (tmp_path / "plain.zarr/.zmetadata").unlink()
    with stores.unreliable(tmp_path) as server:
        server.intercept = lambda request: request.path.endswith("/") and request.reply(404, b"")

        def job(name, **field):
            return write_job(
                tmp_path,
                SEED,
                field={"source": "zarr", "files": [f"{server.url}/{name}.zarr"], "wind": ["u", "v"]} | field,
            )

        refused(job("hybrid"), "cannot be listed")
        assert_on_the_middle_level(job("plain", **advised(job("plain"), "levels")))
        assert_on_the_middle_level(job("marked"))


def rising(name, meaning=None, sign=1, **attributes):
    """At 1 cm/s, so by 216 m in the run."""
    data = globe(name, sign * np.array([0.0, 500, 1000]), units="m", **attributes)
    said = {"standard_name": meaning} if meaning else {"positive": "up"}
    return data.assign(w=(data.u * 0 + 0.01).assign_attrs(units="m/s", **said))


@pytest.mark.parametrize(
    ("data", "start", "end"),
    [
        (rising("lev", positive="down"), 500, 284),
        (rising("lev", standard_name="depth"), 500, 284),
        (rising("lev", long_name="Depth of the layer"), 500, 284),
        (rising("altitude"), 500, 716),
        (rising("z", "upward_air_velocity"), 500, 716),
        (rising("lev", "upward_air_velocity"), 500, 716),
        (rising("lev", "upward_sea_water_velocity", -1), -500, -284),
        (rising("depth", sign=-1, standard_name="depth", positive="up"), -500, -284),
    ],
)
def test_the_direction_of_z_is_taken_on_evidence(tmp_path, data, start, end):
    job = job_of(tmp_path, data, [(5, 45, start)], fastest=50)
    assert records(job).z.iloc[-1] == pytest.approx(end)
    assert "direction of " + data.u.dims[1] in tidewright("describe", job).stdout


@pytest.mark.parametrize(("way", "end"), [("up", 716), ("down", 284)])
@pytest.mark.parametrize(
    "data",
    [
        rising("lev"),
        rising("z"),
        rising("z", "upward_sea_water_velocity"),
        rising("lev", standard_name="depth", positive="up"),
    ],
)
def test_a_third_wind_needs_the_direction_of_z(tmp_path, data, way, end):
    line = advised(job_of(tmp_path, data), "z_positive", way)
    assert records(job_of(tmp_path, data, fastest=50, **line)).z.iloc[-1] == pytest.approx(end)
    assert_on_the_middle_level(job_of(tmp_path, data.drop_vars("w"), fastest=50))


@pytest.mark.parametrize("key", [{"level_one": "top"}, {"z_positive": "up"}])
def test_a_key_that_does_not_fit_the_levels_is_not_ignored(tmp_path, key):
    refused(job_of(tmp_path, globe(units="hPa"), **key), f"leave out [field] {next(iter(key))}")
