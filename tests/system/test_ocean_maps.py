"""Map projections with no longitudes and latitudes, and layouts that SGRID describes, held to closed forms."""

import numpy as np
import pytest
import xarray as xr
from harness import Reference, tidewright
from ocean_files import RADIUS, a_grid, at, current, degrees, error_km, faces, lon_lat, patch, saved, seeds_through, turned, vectors, write_job
from test_ocean import A_GRID_KM, C_GRID_KM, IN_PATCH, axis, reading, refused
from wind_files import traced

CELL_KM = 60


def lambert(x, y):
    """Snyder's formulas for a sphere. True at 30 and 60 north, about 10 E, 45 N."""
    tangent = lambda latitude: np.tan(np.radians(45 + latitude / 2))
    n = np.log(np.cos(np.radians(30)) / np.cos(np.radians(60))) / np.log(tangent(60) / tangent(30))
    scale = RADIUS * np.cos(np.radians(30)) * tangent(30) ** n / n
    y = scale / tangent(45) ** n - y
    return vectors(10 + np.degrees(np.arctan2(x, y)) / n, 2 * np.degrees(np.arctan((scale / np.hypot(x, y)) ** (1 / n))) - 90)


def stereographic(x, y):
    """About the North Pole, true at 60 north, with 58 E straight down."""
    colatitude = 2 * np.arctan(np.hypot(x, y) / RADIUS / (1 + np.sin(np.radians(60))))
    return vectors(58 + np.degrees(np.arctan2(x, -y)), 90 - np.degrees(colatitude))


def mercator(x, y):
    return vectors(170 + np.degrees(x / RADIUS), np.degrees(np.arctan(np.sinh(y / RADIUS))))


def azimuthal(x, y):
    """Of equal area, about 0 E, 0 N."""
    angle, length = 2 * np.arcsin(np.hypot(x, y) / 2 / RADIUS), np.hypot(x, y)
    return np.stack([np.cos(angle), np.sin(angle) * x / length, np.sin(angle) * y / length], -1)


SPHERE = {"earth_radius": float(RADIUS)}
LAMBERT = {
    "grid_mapping_name": "lambert_conformal_conic",
    "standard_parallel": [30.0, 60.0],
    "longitude_of_central_meridian": 10.0,
    "latitude_of_projection_origin": 45.0,
}
STEREOGRAPHIC = {
    "grid_mapping_name": "polar_stereographic",
    "straight_vertical_longitude_from_pole": 58.0,
    "latitude_of_projection_origin": 90.0,
    "standard_parallel": 60.0,
}
MERCATOR_WKT = (
    f'PROJCS["m",GEOGCS["s",DATUM["s",SPHEROID["s",{RADIUS},0]],PRIMEM["Greenwich",0],UNIT["degree",0.0174532925199433]],'
    'PROJECTION["Mercator_1SP"],PARAMETER["central_meridian",170],PARAMETER["scale_factor",1],UNIT["kilometre",1000]]'
)
MAPS = {
    "CF's parameters": (lambert, LAMBERT | SPHERE),
    "over the pole": (stereographic, STEREOGRAPHIC | SPHERE),
    "WKT": (mercator, {"crs_wkt": MERCATOR_WKT}),
    "a PROJ string": (azimuthal, {"proj4": f"+proj=laea +R={RADIUS} +units=km +type=crs"}),
}


def along(cells):
    return (cells - 39.9) * CELL_KM


def shape_of(inverse):
    return lambda i, j: inverse(1e3 * along(i), 1e3 * along(j))


def on_map(inverse, mapping, along_grid=True):
    sea = a_grid(shape_of(inverse), 80, 70, along_grid).drop_vars(["lon", "lat"])
    sea = sea.assign_coords(x=axis("x", along(np.arange(80)), "km"), y=axis("y", along(np.arange(70)), "km"))
    for name in "uv":
        sea[name].attrs["grid_mapping"] = "crs"
    return sea.assign(crs=((), 0, mapping))


def within(inverse):
    return seeds_through(shape_of(inverse), (22, 58), (22, 48))


@pytest.mark.parametrize("along_grid", [False, True])
@pytest.mark.parametrize("name", MAPS)
def test_a_map_with_no_longitudes(tmp_path, monkeypatch, name, along_grid):
    monkeypatch.setenv("PROJ_DATA", str(tmp_path))  # a bundle has no database
    inverse, mapping = MAPS[name]
    assert error_km(tmp_path, saved(tmp_path, on_map(inverse, mapping, along_grid)), within(inverse)) < 3 * A_GRID_KM


def test_a_map_is_where_its_longitudes_would_put_it(tmp_path):
    """With a false origin in the axes' unit, and rows that descend."""
    sea = on_map(lambert, LAMBERT | SPHERE | {"false_easting": 500.0})
    sea = sea.assign_coords(x=axis("x", sea.x + 500, "km"), **lon_lat("lon lat", ("y", "x"), at(shape_of(lambert), 80, 70)))
    sea = sea.isel(y=slice(None, None, -1))
    given, found = (traced(write_job(tmp_path, saved(tmp_path, each), within(lambert))) for each in (sea, sea.drop_vars(["lon", "lat"])))
    assert 0 < np.abs(given - found).max() < 1e-6


def test_a_map_of_an_ellipsoid(tmp_path):
    """Snyder's example of a transverse Mercator: 40.5 N, 73.5 W is at x = 127,106.5 m and y = 4,484,124.4 m."""
    mapping = {"grid_mapping_name": "transverse_mercator", "semi_major_axis": 6378206.4, "semi_minor_axis": 6356583.8}
    mapping |= {"longitude_of_central_meridian": -75.0, "latitude_of_projection_origin": 0.0, "scale_factor_at_central_meridian": 0.9996}
    x, y = 127e3 + 100 * np.arange(4.0), 4484e3 + 100 * np.arange(4.0)
    still = {name: current(("y", "x"), np.zeros((4, 4)), standard_name=f"{way}_wind") for name, way in zip("uv", "xy", strict=True)}
    sea = xr.Dataset(still | {"crs": ((), 0, mapping), "place": (("y", "x"), np.add.outer(y - 4484e3, x - 127e3))})
    field = saved(tmp_path, sea.assign_coords(x=axis("x", x), y=axis("y", y))) | {"scalars": ["place"]}
    rows = traced(write_job(tmp_path, field, [[-73.5, 40.5]], physics=reading(tmp_path, "place")))
    assert rows[-1, 5] == pytest.approx(106.5 + 124.4, abs=0.15)


def test_a_c_grid_on_a_map(tmp_path):
    u, v = faces(shape_of(lambert), 80, 70)
    axes = [axis(name, along(np.arange(count) + shift), "km") for name, count, shift in [("xu", 80, 0), ("x", 80, 0.5), ("yv", 70, 0), ("y", 70, 0.5)]]
    sea = xr.Dataset({"u": current(("y", "xu"), u), "v": current(("yv", "x"), v), "crs": ((), 0, LAMBERT | SPHERE)}, {a[0]: a for a in axes})
    assert error_km(tmp_path, saved(tmp_path, sea), within(lambert)) < C_GRID_KM


def test_a_rotated_pole_whose_meridian_is_turned(tmp_path):
    def rotated(i, j):
        return turned(turned(vectors(i - 40, j - 35), [0, -np.radians(50.75), 0]), [0, 0, np.radians(18)])

    sea = a_grid(rotated, 80, 70, True).drop_vars(["lon", "lat"])
    sea.u.attrs["standard_name"], sea.v.attrs["standard_name"] = "grid_eastward_wind", "grid_northward_wind"
    sea["x"] = axis("x", range(-10, 70), "degrees", standard_name="grid_longitude")
    sea["y"] = axis("y", range(-35, 35), "degrees", standard_name="grid_latitude")
    sea["pole"] = (), 0, {"grid_north_pole_longitude": -162.0, "grid_north_pole_latitude": 39.25, "north_pole_grid_longitude": 30.0}
    assert error_km(tmp_path, saved(tmp_path, sea), seeds_through(rotated, (15, 65), (15, 55))) < A_GRID_KM


def test_a_map_that_is_in_doubt_is_refused_with_the_key_to_set(tmp_path):
    seeds, field = within(lambert), saved(tmp_path, on_map(lambert, LAMBERT))
    refused(tmp_path, field, "earth_radius", "[field] projection", seeds=seeds)
    text = f"+proj=lcc +lat_1=30 +lat_2=60 +lat_0=45 +lon_0=10 +R={RADIUS}"
    assert error_km(tmp_path, field | {"projection": text}, seeds) < A_GRID_KM
    refused(tmp_path, field | {"projection": "+proj=nonsense"}, "PROJ knows", seeds=seeds)
    refused(tmp_path, field | {"projection": "+proj=longlat +R=1"}, "PROJ knows", seeds=seeds)
    refused(tmp_path, field | {"projection": "+proj=ortho +R=2000000"}, "off the Earth", seeds=seeds)
    refused(tmp_path, field | {"projection": "+proj=lcc +lat_1=60 +lat_0=85 +R=6371000"}, "tear", seeds=seeds)
    refused(tmp_path, field | {"projection": "utm"}, "field.projection", seeds=seeds)


def test_a_maps_parameters_are_not_passed_over(tmp_path):
    def polar(**more):
        return saved(tmp_path, on_map(stereographic, STEREOGRAPHIC | SPHERE | more))

    seeds = within(stereographic)
    refused(tmp_path, polar(longitude_of_projection_origin=0.0), "two meridians", "[field] projection", seeds=seeds)
    refused(tmp_path, polar(false_easting="500 km"), "false_easting", "[field] projection", seeds=seeds)
    assert error_km(tmp_path, polar(longitude_of_projection_origin=-302.0, false_northing="0"), seeds) < 3 * A_GRID_KM
    # A cone has one name for its meridian, so another may be the middle of the grid.
    sea = on_map(lambert, LAMBERT | SPHERE | {"longitude_of_projection_origin": 12.0, "false_easting": "500"})
    assert error_km(tmp_path, saved(tmp_path, sea.assign_coords(x=axis("x", sea.x + 500, "km"))), within(lambert)) < A_GRID_KM


@pytest.mark.parametrize("unset", ["longitude_of_projection_origin", "longitude_of_central_meridian"])
def test_a_meridian_that_is_nan_is_none(tmp_path, unset):
    field = saved(tmp_path, on_map(stereographic, STEREOGRAPHIC | SPHERE | {unset: np.nan}))
    assert error_km(tmp_path, field, within(stereographic)) < 3 * A_GRID_KM


@pytest.mark.parametrize("lost", ["false_easting", "false_northing", "longitude_of_prime_meridian"])
def test_but_an_offset_that_is_nan_is_not_zero(tmp_path, lost):
    field = saved(tmp_path, on_map(stereographic, STEREOGRAPHIC | SPHERE | {lost: np.nan}))
    assert f"no number in its {lost}" in tidewright("reference", write_job(tmp_path, field, within(stereographic)), expect=2).stderr


@pytest.mark.parametrize("lost", ["inverse_flattening", "semi_minor_axis"])
def test_nor_is_a_flattening(tmp_path, lost):
    field = saved(tmp_path, on_map(stereographic, STEREOGRAPHIC | {"semi_major_axis": 6378137.0, lost: np.nan}))
    refused(tmp_path, field, f"no number in its {lost}", seeds=within(stereographic))


def test_nodes_with_other_maths_have_the_same_bits(tmp_path, start_cluster):
    job = write_job(tmp_path, saved(tmp_path, on_map(stereographic, STEREOGRAPHIC | SPHERE)), within(stereographic), tuning={"brick": [13, 7]})
    cluster = start_cluster(3, env={"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-AVX2"})
    assert cluster.wait(cluster.submit(job))["digest"] == Reference(job).digest


def sgrid(padding, nodes=True):
    """With names that say nothing. `number` is 1000 j + i in cell (i, j)."""
    before, after = int(padding in ("low", "both")), int(padding in ("high", "both"))
    columns, rows = 79 + before + after, 69 + before + after
    topology = {
        "cf_role": "grid_topology",
        "topology_dimension": 2,
        "node_dimensions": "a b",
        "face_dimensions": f"c: a (padding: {padding}) d:b (padding:{padding})",
        "face_coordinates": "p q",
    } | ({"node_coordinates": "r s"} if nodes else {})
    variables = {
        "u": current(("d", "a"), faces(patch, 80, rows, (0, -before))[0], grid="cells", location="edge1"),
        "v": current(("b", "c"), faces(patch, columns, 70, (-before, 0))[1], grid="cells", location="edge2"),
        "number": (("d", "c"), np.add.outer(1000.0 * np.arange(rows), np.arange(columns)) - 1001 * before),
        "on_nodes": (("b", "a"), np.zeros((70, 80))),
        "cells": ((), 0, topology),
    }
    variables |= lon_lat("p q", ("d", "c"), at(patch, columns, rows, 0.5 - before, 0.5 - before))
    return xr.Dataset(variables | (lon_lat("r s", ("b", "a"), at(patch, 80, 70)) if nodes else {}))


@pytest.mark.parametrize("padding", ["none", "low", "high", "both"])
def test_sgrid_says_the_layout(tmp_path, padding):
    sea = sgrid(padding).transpose("a", "c", "b", "d") if padding == "low" else sgrid(padding)  # as Delft3D has it
    assert error_km(tmp_path, field := saved(tmp_path, sea), IN_PATCH) < C_GRID_KM
    assert "SGRID's layout" in tidewright("describe", tmp_path / "job.toml").stdout
    centre = np.stack(degrees(patch(np.array([20.5]), 30.5)), -1)
    job = write_job(tmp_path, field | {"scalars": ["number"]}, centre, "1s", physics=reading(tmp_path, "number"))
    assert traced(job, "--set", 'time.runtime="1s"')[-1, 5] == 30020
    refused(tmp_path, field | {"scalars": ["on_nodes"]}, "on_nodes")


def test_sgrid_with_only_the_centres(tmp_path):
    assert error_km(tmp_path, saved(tmp_path, sgrid("both", nodes=False)), IN_PATCH) < C_GRID_KM
    refused(tmp_path, saved(tmp_path, sgrid("none", nodes=False)), "SGRID", "[field] coordinates")


def test_sgrid_with_axes_for_nodes(tmp_path):
    u, v = faces(lambda i, j: vectors(i / 2, j / 2), 80, 70)
    sea = sgrid("high").drop_vars(["p", "q"])
    sea = sea.assign(r=axis("a", np.arange(80) / 2, "degrees_east"), s=axis("b", np.arange(70) / 2, "degrees_north"))
    sea.u.values, sea.v.values = u, v
    assert error_km(tmp_path, saved(tmp_path, sea), seeds_through(vectors, (12, 28), (12, 23))) < C_GRID_KM


def test_sgrid_with_both_components_on_the_nodes(tmp_path):
    sea, winds = sgrid("none"), a_grid(patch, 80, 70, True)
    sea = sea.assign({name: (("b", "a"), winds[name].values, winds[name].attrs) for name in "uv"})
    assert error_km(tmp_path, saved(tmp_path, sea), IN_PATCH) < A_GRID_KM
    refused(tmp_path, saved(tmp_path, sgrid("low").rename(u="v", v="u")), "staggering")  # a D-grid
