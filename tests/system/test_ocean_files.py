"""Meshes as archives and tools leave them: blanked, turned, relabelled, or at odds with each other."""

import netCDF4
import numpy as np
import pytest
import xarray as xr
from harness import Reference, tidewright
from ocean_files import (
    DAYS,
    a_grid,
    at,
    current,
    degrees,
    error_km,
    faces,
    lon_lat,
    mitgcm,
    patch,
    roms,
    saved,
    seeds_through,
    tripolar,
    turned,
    vectors,
    write_job,
    write_nemo,
)
from test_ocean import A_GRID_KM, C_GRID_KM, IN_PATCH, OVER_FOLD, OVER_POLE, axis, refused
from wind_files import traced

YX = ("y", "x")
POLE = (), 0, {"grid_mapping_name": "rotated_latitude_longitude", "grid_north_pole_longitude": 236.7, "grid_north_pole_latitude": 80.0}


def edit(path, change):
    dataset = xr.load_dataset(path)
    change(dataset)
    dataset.to_netcdf(path)


def on_day(dataset, day):
    timed = {name: dataset[name].expand_dims("time") for name in "uvw" if name in dataset}
    return dataset.assign(timed).assign_coords(time=axis("time", [day], "days since 1970-01-01"))


def series(folder, *datasets):
    for day, dataset in zip((0, 1, DAYS), datasets, strict=True):
        on_day(dataset, day).to_netcdf(folder / f"day{day}.nc")
    return {"files": ["day*.nc"], "longest_interval": f"{DAYS - 1}d"}


@pytest.mark.parametrize("blank", ["a point", "a row", "a column", "a row from elsewhere"])
def test_placeholders_on_land_do_not_cover_the_sea(tmp_path, blank):
    sea, where = mitgcm(patch, 80, 70), {"a point": np.s_[66, 74], "a column": np.s_[63:68, 74]}.get(blank, np.s_[66, 70:77])
    for name in "uv":
        sea[name][61:, 68:] = np.nan
    for name in ("XG", "YG"):
        sea[name].values[where] = sea[name].values[10, 20:27] if "elsewhere" in blank else sea[name].values[0, 0]
    seeds = seeds_through(patch, (15, 55), (15, 50), 1000)
    assert error_km(tmp_path, saved(tmp_path, sea), seeds) < C_GRID_KM
    assert "; 0 of" not in tidewright("describe", tmp_path / "job.toml").stdout


@pytest.mark.parametrize("where", [np.s_[65, 72], np.s_[65, 72:74]])
def test_a_placeholder_close_to_its_true_place_holds_no_particle(tmp_path, where):
    sea = mitgcm(patch, 80, 70)
    for name in "uv":
        sea[name][:] = -0.01
        sea[name][64:, 71:] = np.nan
    sea.XG.values[where], sea.YG.values[where] = degrees(patch(69.8, 62.8))
    seeds = np.stack(degrees(patch(*np.random.default_rng(1).uniform([69, 62], [70.9, 63.9], (300, 2)).T)), -1)
    rows = traced(write_job(tmp_path, saved(tmp_path, sea), seeds)).reshape(300, DAYS + 1, -1)
    assert (rows[:, 0, 2] != rows[:, -1, 2]).all()


def test_a_blank_tile_of_centres_makes_no_corners(tmp_path):
    sea = roms(patch, 80, 70).drop_vars(["lon_psi", "lat_psi"])
    sea["mask_rho"] = sea.number * 0 + 1
    sea.mask_rho[:9, 29:46] = 0
    sea.lon_rho.values[:8, 30:45], sea.lat_rho.values[:8, 30:45] = degrees(patch(20, 69))
    assert error_km(tmp_path, saved(tmp_path, sea), seeds_through(patch, (15, 65), (25, 55), 1000)) < C_GRID_KM


@pytest.mark.parametrize("blank", [0, np.nan])
def test_blank_halos_do_not_open_the_seam_or_the_fold(tmp_path, blank):
    def blanked(mesh):
        for name in ("glamf", "gphif"):
            mesh[name][:, [0, -1]] = mesh[name][-1] = blank

    field = write_nemo(tmp_path, tripolar, 242, 41, 1)
    edit(tmp_path / "mesh.nc", blanked)
    assert error_km(tmp_path, field, OVER_FOLD) < 2 * C_GRID_KM


def test_a_much_wider_last_cell_is_no_placeholder(tmp_path):
    wide = lambda i, j: vectors(np.where(i > 18.5, i + 90, i) / 10, np.where(j > 18.5, j + 90, j) / 10)
    job = write_job(tmp_path, saved(tmp_path, a_grid(wide, 20, 20, False)), [[1, 1]])
    assert "; 0 of" in tidewright("describe", job).stdout


def on_axes(x="lon", y="lat", south=-40, **attributes):
    sea = a_grid(lambda i, j: vectors(i + 20, j + south), 110, 90, False).drop_vars(["lon", "lat"]).rename(x=x, y=y)
    return sea.assign_coords({x: axis(x, range(20, 130), "degrees_east", **attributes), y: axis(y, np.arange(90) + south, "degrees_north")})


ON_AXES = seeds_through(vectors, (60, 90), (10, 30))


def test_a_pole_that_regridding_left_behind_rotates_nothing(tmp_path):
    refused(tmp_path, saved(tmp_path, on_axes().assign(pole=POLE)), "rotated pole", "projection", seeds=ON_AXES)
    sea = on_axes(standard_name="longitude").assign(pole=POLE)
    assert error_km(tmp_path, saved(tmp_path, sea), ON_AXES) < A_GRID_KM
    sea.u.attrs["grid_mapping"] = sea.v.attrs["grid_mapping"] = "pole"
    refused(tmp_path, field := saved(tmp_path, sea), "rotated pole", "projection", seeds=ON_AXES)
    assert error_km(tmp_path, field | {"projection": "ignore"}, ON_AXES) < A_GRID_KM


def test_nominal_axes_are_not_taken_for_true_ones(tmp_path):
    def naming(sea, names):
        sea.u.attrs["coordinates"] = sea.v.attrs["coordinates"] = names
        return saved(tmp_path, sea)

    nominal = on_axes("xu_ocean", "yu_ocean", 0)
    refused(tmp_path, naming(nominal, "geolon_c geolat_c"), "geolon_c", "[field] mesh", seeds=ON_AXES)
    for sound, names in ((on_axes("xu_ocean", "yu_ocean"), "geolon_c geolat_c"), (on_axes("x", "y"), "lon lat"), (on_axes(), "nav_lon nav_lat")):
        assert error_km(tmp_path, naming(sound, names), ON_AXES) < A_GRID_KM
    unnamed = a_grid(patch, 80, 70, True).reset_coords().assign_coords(x=axis("x", range(80), "degrees_E"), y=axis("y", range(70), "degrees_N"))
    assert error_km(tmp_path, saved(tmp_path, unnamed), IN_PATCH) < A_GRID_KM


def sheets(sea, names, east, north=0):
    """Places for each point of a sea on axes, which nothing names as coordinates."""
    y, x = sea.u.dims
    lon, lat = np.meshgrid(sea[x], sea[y])
    return sea.assign(lon_lat(names, (y, x), vectors(lon + east, lat + north)))


def test_data_in_degrees_are_not_taken_for_the_grid(tmp_path):
    plain = traced(job := write_job(tmp_path, saved(tmp_path, on_axes()), ON_AXES))
    called = on_axes("x", "y", standard_name="longitude")
    regridded = np.random.default_rng(2).normal(0, 0.01, (90, 110)) + 100 * (np.arange(110) == 60)
    stale = [called.copy(deep=True), on_axes()]
    for sea, names in zip(stale, ("nav_lon nav_lat", "geolon geolat"), strict=True):
        sea.u.attrs["coordinates"] = sea.v.attrs["coordinates"] = names
    for sea in (
        sheets(on_axes(), "source_lon source_lat", 3, 3),
        sheets(on_axes(), "lon_corner lat_corner", 0.5, 0.5),
        sheets(on_axes(), "geolon geolat", regridded),
        sheets(called, "nav_lon nav_lat", regridded),
        on_axes("x", "y").assign(alongshore_angle=(YX, regridded, {"units": "degrees"})),
        on_axes().assign(crs=((), 0, {"grid_mapping_name": "latitude_longitude"}), pole=POLE),
        *stale,
    ):
        saved(tmp_path, sea)
        np.testing.assert_array_equal(traced(job), plain)


def test_axes_that_the_file_puts_in_doubt_need_a_key(tmp_path):
    for sea in (sheets(on_axes("x", "y"), "lon_c lat_c", 3), on_axes("xh", "yh", -10, long_name="h point nominal longitude")):
        refused(tmp_path, field := saved(tmp_path, sea), "may be nominal", seeds=ON_AXES)
        assert error_km(tmp_path, field | {"projection": "ignore"}, ON_AXES) < A_GRID_KM


def test_a_region_puts_no_seed_in_a_small_hole(tmp_path, start_cluster):
    sea = a_grid(lambda i, j: vectors(i / 10, j / 10), 402, 402, False)
    sea.u[:] = sea.v[:] = 0
    sea.lon.values[2::4, 2::4] = np.nan  # between the places at which a region is checked
    particles = {"region": [[0.01, 40.01], [0.01, 40.01]], "count": 200}
    job = write_job(tmp_path, saved(tmp_path, sea) | {"coordinates": ["lon", "lat"]}, [[1, 1]], particles=particles)
    assert len(traced(job)) == 200 * (DAYS + 1)
    cluster = start_cluster(2)
    assert cluster.wait(cluster.submit(job))["digest"] == Reference(job).digest


def test_two_pairs_of_coordinates(tmp_path):
    sea = a_grid(patch, 80, 70, True)
    refused(tmp_path, field := saved(tmp_path, sea.assign_coords(lon_lat("TLONG TLAT", YX, at(patch, 80, 70, -0.5, -0.5)))), "[field] coordinates")
    assert error_km(tmp_path, field | {"coordinates": ["lon", "lat"]}, IN_PATCH) < A_GRID_KM
    assert error_km(tmp_path, saved(tmp_path, sea.assign_coords(lon360=(YX, sea.lon.values % 360, sea.lon.attrs))), IN_PATCH) < A_GRID_KM


@pytest.mark.parametrize("shape", [patch, lambda i, j: vectors(150 + i, j / 3 - 12)])
def test_each_variable_is_held_to_the_mesh(tmp_path, shape):
    def labelled(**places):
        field = write_nemo(tmp_path, shape, 80, 70) | {"scalars": ["t"], "staggering": "nemo"}
        xr.Dataset({"t": (YX, np.zeros((70, 80)))}).to_netcdf(tmp_path / "grid_t.nc")
        for name, place in ({"t": (-0.5, -0.5)} | places).items():
            edit(tmp_path / f"grid_{name}.nc", lambda sea, place=place: sea.coords.update(lon_lat("nav_lon nav_lat", YX, at(shape, 80, 70, *place))))
        return field

    for places in ({"v": (0.5, 0)}, {"v": (-0.5, -1)}, {"t": (29.5, 19.5)}, {"t": (-0.5, 0.5)}, {"u": (0, 0.5), "v": (-0.5, 1), "t": (-0.5, 0.5)}):
        refused(tmp_path, labelled(**places), f"grid_{next(iter(places))}.nc", "[field] mesh")
    for place in ((-0.5, -0.5), (0, -0.5)):  # as merging leaves them
        tidewright("describe", write_job(tmp_path, labelled(u=place, v=place, t=place), IN_PATCH))


def test_currents_that_were_cut_from_other_columns_are_refused(tmp_path):
    def cut(first_of_v):
        for name, first in (("u", 10), ("v", first_of_v)):
            x, y = sea[name].dims[::-1]
            numbers = {x: np.arange(80) + first, y: np.arange(70) + 20}
            sea[[name]].reset_coords(drop=True).assign_coords(numbers).to_netcdf(tmp_path / f"grid_{name}.nc")
        return {"files": ["grid_*.nc"], "mesh": "mesh.nc"}

    (sea := mitgcm(patch, 80, 70)).drop_vars(["u", "v"]).to_netcdf(tmp_path / "mesh.nc")
    assert error_km(tmp_path, cut(10) | {"staggering": "mitgcm"}, IN_PATCH) < C_GRID_KM
    refused(tmp_path, cut(17) | {"staggering": "mitgcm"}, "grid_v.nc", "same columns and rows")


def test_an_a_grid_is_held_to_a_mesh_from_another_file(tmp_path):
    field = saved(tmp_path, a_grid(patch, 80, 70, False)) | {"mesh": "mesh.nc"}
    xr.Dataset(lon_lat("lon lat", YX, at(patch, 80, 70, 0.5, 0.5))).to_netcdf(tmp_path / "mesh.nc")
    tidewright("describe", write_job(tmp_path, field, IN_PATCH))  # as if the currents had the centres' labels
    xr.Dataset(lon_lat("lon lat", YX, at(patch, 80, 70, 0, 1))).to_netcdf(tmp_path / "mesh.nc")
    refused(tmp_path, field, "sea.nc", "not at the points", "[field] mesh")


@pytest.mark.parametrize("last_row", [-0.5, 0])
@pytest.mark.parametrize("order", ["from the north", "transposed", "both", "from the north, along the grid"])
def test_a_seam_and_a_fold_in_any_order(tmp_path, start_cluster, order, last_row):
    sea = a_grid(lambda i, j: tripolar(i, j + last_row), 240, 41, "along" in order).rename(x="i", y="j")
    if "along" in order:
        sea["j"] = axis("j", range(41), "1")
    if order != "transposed":
        sea = sea.isel(j=slice(None, None, -1))
    if "north" not in order:
        sea = sea.transpose("i", "j")
    sea.u.encoding = {"chunksizes": (17, 29), "zlib": True}
    assert error_km(tmp_path, saved(tmp_path, sea), OVER_FOLD) < 5 * A_GRID_KM
    if order == "both":
        cluster, job = start_cluster(2), tmp_path / "job.toml"
        assert cluster.wait(cluster.submit(job, "--set", "tuning.brick=[13, 8]"))["digest"] == Reference(job).digest


@pytest.mark.parametrize("blank", [0, np.nan])
@pytest.mark.parametrize("half", [np.s_[:120], np.s_[120:240]])
@pytest.mark.parametrize("pivot", ["corners", "centres", "points"])
def test_an_empty_copy_at_the_fold(tmp_path, pivot, half, blank):
    if pivot == "points":
        field = saved(tmp_path, a_grid(tripolar, 240, 41, True))
        empty = [("sea.nc", "u", half), ("sea.nc", "v", half)]
    else:
        field = write_nemo(tmp_path, lambda i, j: tripolar(i - 0.5, j), 240, 41, 0.5 * (pivot == "centres"))
        inner = np.s_[half.start or 1 : half.stop]
        empty = [("grid_v.nc", "v", inner)] if pivot == "corners" else [("grid_u.nc", "u", inner), ("grid_v.nc", "v", np.s_[:])]
    whole = traced(job := write_job(tmp_path, field, OVER_FOLD, tuning={"brick": [13, 8]}))
    for file, name, columns in empty:
        edit(tmp_path / file, lambda sea, name=name, columns=columns: sea[name].values[-1, columns].fill(blank))
    np.testing.assert_allclose(traced(job, "--fast"), whole, atol=1e-3)


def test_halves_of_a_fold_that_miss_leave_no_slit(tmp_path):
    sea = a_grid(lambda i, j: tripolar(i, np.minimum(j, 39.995)), 240, 41, False)
    assert error_km(tmp_path, saved(tmp_path, sea), seeds_through(tripolar, (25, 95), (39.5, 40.5), 300)) < 5 * A_GRID_KM


def rising(is_named, sign=1):
    """NEMO's layout, with 3e-5 m/s upward."""
    tops, ones, (x, y) = sign * np.arange(0, 110, 10), np.ones((11, 9, 9)), np.meshgrid(np.arange(9e3, step=1e3), np.arange(9e3, step=1e3))
    meaning = {"standard_name": "upward_sea_water_velocity"} if is_named else {}
    variables = {name: current((f"depth{name}", *YX), 0 * ones) for name in "uv"} | {"w": current(("depthw", *YX), 3e-5 * ones, **meaning)}
    levels = [axis(f"depth{name}", tops + sign * 5 * (name != "w"), positive="down") for name in "uvw"]
    return xr.Dataset(variables | {"fx": (YX, x, {"units": "m"}), "fy": (YX, y, {"units": "m"})}, {a[0]: a for a in levels})


RISING = {"wind": ["u", "v", "w"], "coordinates": ["fx", "fy"]}


@pytest.mark.parametrize("named", [(1, 0, 0), (0, 1, 1), (0, 1, 0)])
def test_nemos_w_is_upward_in_every_file(tmp_path, named):
    rows = traced(write_job(tmp_path, series(tmp_path, *map(rising, named)) | RISING, [[4e3, 4e3, 50]]))
    np.testing.assert_allclose(rows[:, 4], 50 - 3e-5 * rows[:, 1], atol=1e-4)


@pytest.mark.parametrize("words", ["w, accumulated downward", "w (z downward)", "w (+ = descent)"])
def test_a_description_in_doubt_does_not_settle_nemos_w(tmp_path, words):
    sea = rising(False)
    w = sea[RISING["wind"][2]]
    w.attrs["long_name"] = words
    refused(tmp_path, saved(tmp_path, sea) | RISING, "long_name", "w_positive", seeds=[[4e3, 4e3, 50]])
    w.attrs["positive"] = "up"
    rows = traced(write_job(tmp_path, saved(tmp_path, sea) | RISING, [[4e3, 4e3, 50]]))
    np.testing.assert_allclose(rows[:, 4], 50 - 3e-5 * rows[:, 1], atol=1e-4)


def test_negative_depths_are_refused_beside_an_unnamed_w(tmp_path):
    refused(tmp_path, saved(tmp_path, rising(False, -1)) | RISING, "negative depths", seeds=[[4e3, 4e3, -50]])


def test_later_files_are_held_to_the_first(tmp_path):
    along, east = (a_grid(patch, 80, 70, along_grid) for along_grid in (True, False))
    refused(tmp_path, series(tmp_path, along, east, east), "day1.nc", "wind_along")
    refused(tmp_path, series(tmp_path, east, east, along), f"day{DAYS}.nc", "wind_along")
    here, there = (roms(shape, 80, 70).drop_vars(["lon_psi", "lat_psi"]) for shape in (patch, lambda i, j: patch(i + 1, j)))
    here["mask_rho"] = here.number * 0 + 1
    assert error_km(tmp_path, series(tmp_path, here, here, here), IN_PATCH) < C_GRID_KM
    refused(tmp_path, series(tmp_path, here, here, there), f"day{DAYS}.nc", "the grids disagree")
    here.drop_vars(["u", "v"]).to_netcdf(tmp_path / "mesh.nc")
    refused(tmp_path, series(tmp_path, there, there, there) | {"mesh": "mesh.nc"}, "lon_rho", "[field] mesh")
    island = here.copy(deep=True)
    island.mask_rho[3, 50] = 0
    refused(tmp_path, series(tmp_path, here, island, here), "day1.nc", "mask_rho")


def c_grid_on_axes(east, north):
    axes = [axis("Xp1", east, "degrees_east"), axis("X", east + np.diff(east)[0] / 2, "degrees_east")]
    axes += [axis("Yp1", north, "degrees_north"), axis("Y", north[:-1] + 0.5, "degrees_north")]
    u, v = np.ones((len(north) - 1, len(east))), np.zeros((len(north), len(east)))
    return xr.Dataset({"u": current(("Y", "Xp1"), u), "v": current(("Yp1", "X"), v)}, {a[0]: a for a in axes})


def test_a_gap_in_the_longitudes_is_no_cell(tmp_path):
    field = saved(tmp_path, c_grid_on_axes(np.r_[0:101, 250:360], np.arange(-20, 21)))
    rows = traced(write_job(tmp_path, field, [[99, 0.5], [-2, 0.5]]))
    assert 99 < rows[:, 2].max() < 100.1
    assert rows[-1, 2] > 4  # the other has gone over the seam


def test_a_gap_in_the_longitudes_is_no_cell_in_the_far_north(tmp_path):
    field = saved(tmp_path, c_grid_on_axes(np.r_[0:101, 130:200], np.arange(55, 80)))
    assert 99 < traced(write_job(tmp_path, field, [[99, 67.5]]))[:, 2].max() < 100.2


def test_nor_is_one_whose_latitudes_differ_in_their_last_bits(tmp_path):
    sea = a_grid(lambda i, j: vectors(i + 29 * (i > 100), j + 55), 171, 25, False)
    sea.lat.values += 1e-5 * np.random.default_rng(0).uniform(-1, 1, sea.lat.shape)
    assert 99 < traced(write_job(tmp_path, saved(tmp_path, sea), [[99, 67.5]]))[:, 2].max() < 100.2


def test_a_coarse_global_c_grid_is_not_tripolar(tmp_path):
    field = saved(tmp_path, c_grid_on_axes(np.arange(0, 360, 5), np.arange(-78, 79, 4)))
    assert len(traced(write_job(tmp_path, field, [[359.9, -40]]))) == DAYS + 1


def test_seeds_at_the_outermost_points(tmp_path):
    sea = a_grid(patch, 30, 20, False)
    sea.u[:] = sea.v[:] = 0
    job = write_job(tmp_path, saved(tmp_path, sea), np.c_[sea.lon.values.ravel(), sea.lat.values.ravel()])
    assert len(traced(job)) == 600 * (DAYS + 1)


def test_a_scalar_with_no_levels_beside_currents_with_one(tmp_path):
    sea = mitgcm(patch, 80, 70).expand_dims("z").assign_coords(z=axis("z", [0.5], positive="down"))
    sea["ssh"] = ("j", "i"), faces(patch, 80, 70)[0]
    tidewright("describe", write_job(tmp_path, saved(tmp_path, sea) | {"scalars": ["ssh"]}, IN_PATCH))


@pytest.mark.parametrize("points", ["rho", "psi"])
def test_axes_that_make_too_large_a_mesh_are_refused(tmp_path, points):
    with netCDF4.Dataset(tmp_path / "sea.nc", "w") as file:
        for name, length in {"xi_rho": 6000, "eta_rho": 6000, "xi_u": 5999, "eta_v": 5999}.items():
            file.createDimension(name, length)
        for name, dimensions in (("u", ("eta_rho", "xi_u")), ("v", ("eta_v", "xi_rho"))):
            file.createVariable(name, "f4", dimensions, chunksizes=(50, 50)).units = "m/s"
        for name, along in zip(("lon", "lat"), ("xi_rho", "eta_rho") if points == "rho" else ("xi_u", "eta_v"), strict=True):
            file.createVariable(f"{name}_{points}", "f8", (along,))[:] = np.arange(len(file.dimensions[along])) / 200
    refused(tmp_path, {"files": ["sea.nc"]}, "too many for a mesh")


def test_a_pole_that_leaves_no_doubt_needs_no_key(tmp_path):
    """It moves nothing, or the other axis says that it is rotated."""
    unmoved = (), 0, POLE[2] | {"grid_north_pole_longitude": 180.0, "grid_north_pole_latitude": 90.0}
    assert error_km(tmp_path, saved(tmp_path, on_axes().assign(pole=unmoved)), ON_AXES) < A_GRID_KM
    rotated = lambda i, j: turned(turned(vectors(i - 40, j - 35), [0, -np.radians(10), 0]), [0, 0, np.radians(56.7)])
    sea = a_grid(rotated, 80, 70, False).drop_vars(["lon", "lat"]).rename(x="lon", y="lat").assign(pole=POLE)
    sea["lon"], sea["lat"] = axis("lon", range(-40, 40), "degrees"), axis("lat", range(-35, 35), "degrees", standard_name="grid_latitude")
    assert error_km(tmp_path, saved(tmp_path, sea), seeds_through(rotated, (15, 65), (15, 55))) < A_GRID_KM


@pytest.mark.parametrize(("name", "long_name"), [("lat", "unrotated latitude"), ("lon", "Non-rotated longitude")])
def test_an_unrotated_axis_is_not_rotated(tmp_path, name, long_name):
    sea = on_axes().assign(pole=POLE)
    sea[name].attrs["long_name"] = long_name
    refused(tmp_path, saved(tmp_path, sea), "seems to be a true longitude", seeds=ON_AXES)


def test_a_pole_that_moves_nothing_keeps_the_winds_at_the_true_one(tmp_path):
    unmoved = (), 0, POLE[2] | {"grid_north_pole_longitude": 180.0, "grid_north_pole_latitude": 90.0}
    sea = a_grid(lambda i, j: vectors(2 * i, 60 + j), 180, 31, False).drop_vars(["lon", "lat"]).assign(pole=unmoved)
    sea["x"], sea["y"] = axis("x", range(0, 360, 2), "degrees", standard_name="grid_longitude"), axis("y", range(60, 91), "degrees", standard_name="grid_latitude")
    assert error_km(tmp_path, saved(tmp_path, sea), OVER_POLE) < A_GRID_KM
