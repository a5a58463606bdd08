"""Meshes that cannot be traced rightly are refused, each with its own reason."""

import netCDF4
import numpy as np
import pytest
import xarray as xr
from ocean_files import a_grid, error_km, mitgcm, patch, saved, traced, write_job
from test_ocean import A_GRID_KM, IN_PATCH, axis, refused
from test_ocean_files import RISING, YX, c_grid_on_axes, rising
from test_ocean_maps import LAMBERT, SPHERE, lambert, on_map

NAMED = {"coordinates": ["a", "b"]}
EAST, NORTH = {"units": "degrees_east"}, {"units": "degrees_north"}


def with_points(a, b):
    return a_grid(patch, 20, 10, False).assign(a=a, b=b)


def on_axes(**names):
    return c_grid_on_axes(np.arange(20), np.arange(10)).rename(names)


def in_layers(**depths):
    return rising(True).assign_coords({name: axis(name, points, positive="down") for name, points in depths.items()})


def eastward_on_faces():
    sea = mitgcm(patch, 20, 10)
    sea.u.attrs["standard_name"], sea.v.attrs["standard_name"] = "eastward_sea_water_velocity", "northward_sea_water_velocity"
    return sea


def on_map_in_two_units():
    sea = on_map(lambert, LAMBERT | SPHERE)
    return sea.assign_coords(y=axis("y", sea.y * 1e3, "m"))


ZEROS, NOISE = np.zeros((10, 20)), np.random.default_rng(1).uniform(0, 50, (2, 10, 20))
# By the words of the refusal: the file, and the keys of [field].
CASES = {
    "not both in degrees": (lambda: with_points((YX, ZEROS, EAST), (YX, ZEROS, {"units": "m"})), NAMED),
    "beyond a pole": (lambda: with_points((YX, ZEROS, EAST), (YX, ZEROS + 91, NORTH)), NAMED),
    "not one number for each point": (lambda: with_points(("x", ZEROS[0], EAST), (YX, ZEROS, NORTH)), NAMED),
    "its shape is not that of": (lambda: with_points((YX, ZEROS, EAST), (("p", "q"), ZEROS[1:], NORTH)), NAMED),
    "do not make a grid": (lambda: with_points((YX, NOISE[0], EAST), (YX, NOISE[1], NORTH)), NAMED),
    "too few points": (lambda: with_points((("p", "x"), ZEROS[:1], EAST), (("p", "x"), ZEROS[:1], NORTH)), NAMED),
    "on the faces of a curvilinear C-grid": (eastward_on_faces, {}),
    "are not a C-grid's": (lambda: on_axes().isel(Xp1=slice(None, None, -1)), {"staggering": "mitgcm"}),
    "not at the centres": (lambda: (sea := on_axes()).assign(t=sea.u * 0), {"scalars": ["t"]}),
    "may be nominal": (lambda: on_axes(Xp1="xq"), {}),
    "is not on the levels": (lambda: in_layers(depthv=np.arange(6, 116, 10)), RISING),
    "not the tops and bottoms": (lambda: in_layers(depthw=np.arange(0, 220, 20)), RISING),
    "may be upward or downward": (lambda: rising(False).rename(depthw="depth"), RISING | {"staggering": "mitgcm"}),
    "two axes in one unit": (on_map_in_two_units, {}),
}


@pytest.mark.parametrize("words", CASES)
def test_a_mesh_is_refused(tmp_path, words):
    make, keys = CASES[words]
    refused(tmp_path, saved(tmp_path, make()) | keys, words)


def test_a_surface_pressure_on_a_c_grid_is_refused(tmp_path):
    sea = a_grid(patch, 20, 10, False).expand_dims(z=2).assign_coords(z=axis("z", [500, 900], "hPa"))
    field = saved(tmp_path, sea.assign(ps=(YX, ZEROS + 1e5, {"units": "Pa"}))) | {"surface_pressure": "ps"}
    refused(tmp_path, field | {"staggering": "nemo"}, "not supported on a staggered")


def test_a_mesh_must_be_in_one_file(tmp_path):
    for name in ("mesh1.nc", "mesh2.nc"):
        xr.Dataset().to_netcdf(tmp_path / name)
    refused(tmp_path, saved(tmp_path, mitgcm(patch, 20, 10)) | {"mesh": "mesh?.nc"}, "2 files match")


def test_arrays_that_make_too_large_a_mesh_are_refused(tmp_path):
    with netCDF4.Dataset(tmp_path / "mesh.nc", "w") as file:
        file.createDimension("y", 6000), file.createDimension("x", 6000)
        for name in "ab":
            file.createVariable(name, "f4", YX, chunksizes=(50, 50))
    refused(tmp_path, saved(tmp_path, a_grid(patch, 20, 10, False)) | NAMED | {"mesh": "mesh.nc"}, "over 32000000 points")


def test_a_curvilinear_grid_needs_its_points(tmp_path):
    sea = on_map(lambert, LAMBERT | SPHERE).drop_vars("crs").assign(crs=((), 0, {"grid_mapping_name": "rotated_latitude_longitude"}))
    sea = sea.assign_coords(x=axis("x", range(80), "degrees", standard_name="grid_longitude"), y=axis("y", range(70), "degrees"))
    refused(tmp_path, saved(tmp_path, sea), "has no longitudes and latitudes")


@pytest.mark.parametrize("flagged", ["a.nc", "b.nc"])
def test_eastward_winds_that_grib_says_are_along_the_grid(tmp_path, flagged):
    def write(along_grid, flag, kind="lambert"):
        for file, day in (("a.nc", 0), ("b.nc", 10)):
            sea = a_grid(patch, 80, 70, along_grid).expand_dims("time").assign_coords(time=axis("time", [day], "days since 1970-01-01"))
            for name, way in (("u", "eastward"), ("v", "northward")):
                sea[name].attrs.update(standard_name=f"{way}_wind", GRIB_gridType=kind, GRIB_uvRelativeToGrid=flag * (file == flagged))
            sea.to_netcdf(tmp_path / file)
        return {"files": ["*.nc"]}

    refused(tmp_path, field := write(True, 1), flagged, "uvRelativeToGrid", "wind_along")
    assert error_km(tmp_path, field | {"wind_along": "grid"}, IN_PATCH) < A_GRID_KM
    assert error_km(tmp_path, write(False, 1) | {"wind_along": "east and north"}, IN_PATCH) < A_GRID_KM
    assert error_km(tmp_path, write(False, 0), IN_PATCH) < A_GRID_KM
    assert error_km(tmp_path, write(False, 1, "mercator"), IN_PATCH) < A_GRID_KM


def test_winds_of_a_map_that_have_lost_gribs_flag(tmp_path):
    sea = a_grid(patch, 80, 70, True)
    for name, way in (("u", "eastward"), ("v", "northward")):
        sea[name].attrs.update(standard_name=f"{way}_wind", GRIB_gridType="lambert")
    refused(tmp_path, field := saved(tmp_path, sea), "GRIB_gridType", "wind_along", "only on their own points")
    assert error_km(tmp_path, field | {"wind_along": "grid"}, IN_PATCH) < A_GRID_KM


@pytest.mark.parametrize("way", ["grid", "east and north"])
def test_winds_of_a_map_that_iris_has_named(tmp_path, way):
    sea = a_grid(patch, 80, 70, way == "grid")
    for name, along, number in (("u", "x", 2), ("v", "y", 3)):
        sea[name].attrs.update(standard_name=f"{along}_wind", GRIB_PARAM=f"GRIB2:d000c002n00{number}")
    refused(tmp_path, field := saved(tmp_path, sea), "GRIB_PARAM", "wind_along")
    assert error_km(tmp_path, field | {"wind_along": way}, IN_PATCH) < A_GRID_KM


def regridded(folder, angle, **attributes):
    """A wind due east, in components along a map whose rows were at that angle to the parallels."""
    parts = {"u": np.cos(angle), "v": np.sin(angle)}
    winds = {name: (("lat", "lon"), np.full((21, 41), part), {"units": "m/s"} | attributes) for name, part in parts.items()}
    axes = {"lon": axis("lon", range(41), "degrees_east"), "lat": axis("lat", range(30, 51), "degrees_north")}
    return saved(folder, xr.Dataset(winds, axes))


def assert_due_east(folder, field):
    assert traced(write_job(folder, field, [(5, 40)]))[-1, 3] == pytest.approx(40)


@pytest.mark.parametrize("flag", [{"GRIB_uvRelativeToGrid": 1}, {}])
@pytest.mark.parametrize("kind", ["lambert", "polar_stereographic", "rotated_ll"])
def test_winds_along_a_map_that_have_been_regridded(tmp_path, kind, flag):
    field = regridded(tmp_path, 0.2, GRIB_gridType=kind, **flag)
    for key in ({}, {"wind_along": "grid"}):
        refused(tmp_path, field | key, "uvRelativeToGrid", "before they are regridded", seeds=[(5, 40)])
    assert_due_east(tmp_path, regridded(tmp_path, 0, GRIB_gridType=kind, **flag) | {"wind_along": "east and north"})


@pytest.mark.parametrize("kind", ["lambert", "polar_stereographic", "rotated_ll"])
def test_to_ignore_the_projection_turns_no_regridded_wind(tmp_path, kind):
    attributes, key = {"GRIB_gridType": kind, "GRIB_uvRelativeToGrid": 1}, {"projection": "ignore"}
    assert_due_east(tmp_path, regridded(tmp_path, 0, **attributes) | key | {"wind_along": "east and north"})
    refused(tmp_path, regridded(tmp_path, 0.2, **attributes) | key, "before they are regridded", seeds=[(5, 40)])


@pytest.mark.parametrize(("kind", "flag"), [("lambert", 0), ("regular_ll", 1), ("reduced_gg", 1), ("", 1)])
def test_winds_that_never_lay_along_a_map(tmp_path, kind, flag):
    assert_due_east(tmp_path, regridded(tmp_path, 0, GRIB_gridType=kind, GRIB_uvRelativeToGrid=flag))
