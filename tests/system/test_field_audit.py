"""What was concluded about a grid and its levels is held against all else that the files say of them."""

import closed_forms
import healpy
import mountains
import numpy as np
import pandas as pd
import pytest
import stores
import xarray as xr
from closed_forms import (
    DAY,
    DEGREE,
    EAST,
    HOURS,
    LAMBERT,
    NORTH,
    ON_MAP,
    SPEED,
    blown_east,
    box,
    nemo,
    roms,
    sheet,
    wrf,
)
from harness import tidewright

bench = closed_forms.bench
AT_SEA, ALOFT, AT_10_M = (11, 1.5), (10, 20, 5e4), ["U10", "V10"]


def reverse(data, *beginnings):
    return data.isel({name: slice(None, None, -1) for name in data.dims if name.startswith(beginnings)})


@pytest.mark.parametrize("first", [2, 11])
@pytest.mark.parametrize("are_numbered", [False, True])
def test_hybrid_levels_that_cdo_cut_away_from_their_coefficients(bench, first, are_numbered):
    whole = closed_forms.cmip()
    if are_numbered:
        whole["lev"] = "lev", np.arange(1.0, 31), whole.lev.attrs
    bench.refusal("those of other levels.*`ncks -d`", bench.tool(f"cdo sellevidx,{first}/30", whole), ALOFT)
    for command in (f"ncks -d lev,{first - 1},29", "cdo copy", "cdo sellevidx,1/28"):
        assert bench.end(bench.tool(command, whole), ALOFT) == blown_east(15, ALOFT)


def test_half_levels_of_another_model(bench):
    data = closed_forms.on_hybrid_levels(60, lambda a, b: np.arange(1.0, 61), long_name="hybrid level")
    data.attrs["GRIB_centre"], data.ua.attrs["GRIB_NV"] = "ecmf", 122
    for count in (60, 137):
        pd.DataFrame(dict(zip("ab", closed_forms.half_levels(count), strict=True))).to_csv(
            bench.folder / f"{count}.csv", index=False
        )
    bench.refusal("GRIB_NV shows that its model has 60 levels", data, ALOFT, half_levels="137.csv")
    assert bench.end(data, ALOFT, half_levels="60.csv") == blown_east(15, ALOFT)


def test_gfdls_half_levels_cut_apart_from_its_full_ones(bench):
    a, b = closed_forms.half_levels(90)
    data = closed_forms.on_hybrid_levels(90, lambda a, b: a / 100 + 1000 * b, units="mb").rename(lev="pfull")
    data = data.assign(
        phalf=("phalf", a / 100 + 1000 * b, {"units": "mb"}), pk=("phalf", a, {"units": "Pa"}), bk=("phalf", b)
    )
    bench.refusal("not all between the half levels", data.isel(pfull=slice(63, 90), phalf=slice(60, 88)), ALOFT)
    assert bench.end(data.isel(pfull=slice(63, 90), phalf=slice(63, 91)), ALOFT) == blown_east(15, ALOFT)


def test_gfss_own_netcdf_has_its_coefficients_in_attributes(bench):
    a, b = closed_forms.half_levels(90)
    said = {"units": "mb", "long_name": "ref full pressure level", "positive": "down", "edges": "phalf"}
    data = closed_forms.on_hybrid_levels(90, lambda a, b: a / 100 + 1000 * b, cartesian_axis="Z", **said)
    data = data.rename(lev="pfull", lon="grid_xt", lat="grid_yt", ua="ugrd", va="vgrd", ps="pressfc")
    data = data.assign(phalf=("phalf", a / 100 + 1000 * b, {"units": "mb"}), dzdt=data.vgrd)
    data.pressfc.attrs = {"long_name": "surface pressure", "units": "pa"}
    data.ugrd.attrs = data.vgrd.attrs = data.dzdt.attrs = {"units": "m/sec"}
    data.attrs = {"source": "FV3GFS", "ak": a.astype("f4"), "bk": b.astype("f4")}
    wind = ["ugrd", "vgrd"]
    assert bench.end(data, ALOFT, wind=wind) == blown_east(15, ALOFT)
    assert bench.end(reverse(data, "pfull"), ALOFT, wind=wind) == blown_east(15, ALOFT)
    bench.refusal("cannot be placed", data.isel(pfull=slice(63, 90), phalf=slice(63, 91)), ALOFT, wind=wind)
    bench.refusal("the coefficients", data.assign_attrs(ak=a / 100), ALOFT, wind=wind)


@pytest.mark.parametrize("witness", ["ln_sco", "gdept_0"])
def test_nemos_levels_that_follow_the_sea_floor(bench, witness):
    depths, seed = np.array([5.0, 50, 200, 500]), (*AT_SEA, 20)
    u, v, mesh = nemo(depths)
    shelf = ("z", "y", "x"), depths[:, None, None] * np.where(mesh.glamf < 13, 0.1, 1)
    mesh = bench.save(mesh.assign({witness: shelf if witness == "gdept_0" else np.int32(1)}))
    [key] = bench.refusal(f"{witness}.*follow the sea floor", [u, v], seed, mesh=mesh)
    assert bench.end([u, v], seed, mesh=mesh, **key) == blown_east(0.5, seed)


@pytest.mark.parametrize("mesh_name, wind_name", [("mesh.zarr", "wind.nc"), ("mesh.nc4", "wind.zarr")])
def test_a_mesh_may_be_in_another_format_than_its_winds(bench, mesh_name, wind_name):
    def saved(data, name):
        (data.to_zarr if name.endswith(".zarr") else data.to_netcdf)(path := bench.folder / name)
        return str(path)

    (u, v, mesh), seed = nemo(np.array([5.0, 50, 200, 500])), (*AT_SEA, 20)
    winds = [saved(u, f"u{wind_name}"), saved(v, f"v{wind_name}")]
    assert bench.end(winds, seed, mesh=saved(mesh, mesh_name)) == blown_east(0.5, seed)
    with stores.unreliable(bench.folder) as server:  # which denies every folder
        server.intercept = lambda request: (bench.folder / request.path[1:]).is_dir() and request.reply(403)
        assert bench.end(winds, seed, mesh=f"{server.url}/{mesh_name}") == blown_east(0.5, seed)


def test_heights_that_follow_the_ground(bench):
    def altitude(d):
        return d.zh + xr.where(d.lon < 40, 2000, 0) * (1 - d.zh / 10000)

    levels, seed = ("zh", [100.0, 1000, 3000, 6000], {"units": "m", "positive": "up"}), (10, 20, 2800)
    data = box(levels=levels, u=lambda d: altitude(d) / 500, v=0, altitude=altitude)
    data.altitude.attrs = {"units": "m", "standard_name": "altitude"}
    heights, labels = bench.refusal("follow the ground", data, seed)
    assert bench.end(data, seed, **heights) == blown_east(5.6, seed)
    assert bench.end(data, seed, **labels) == blown_east(8.48, seed)
    data.zh.attrs["standard_name"] = "height"  # above the ground, and so no rival
    assert bench.end(data, seed) == blown_east(8.48, seed)


@pytest.mark.parametrize("dropped", [[14], [14, 15, 16], [14, 15, 17, 18]])
def test_columns_that_were_dropped(bench, dropped):
    data = box().drop_isel(lon=dropped)
    [key] = bench.refusal('jumps from 13 to 1. along "lon"', data)
    assert bench.end(data, **key) == blown_east(10)


@pytest.mark.parametrize(
    "lon",
    [np.delete(np.arange(61), np.r_[14:60:4]), np.r_[-64, -32, -16, -8, -4, -2, 0:14, 16:22, 23, 27, 35, 51, 83]],
    ids=["many", "in a stretched grid"],
)
def test_other_columns_that_were_dropped(bench, lon):
    bench.refusal("jumps from 13", box(lon=lon))


def test_rows_that_were_dropped_from_a_mesh(bench):
    data = wrf()[[*AT_10_M, "XLONG", "XLAT", "XTIME"]].drop_isel(south_north=[20, 21])
    [key] = bench.refusal('jumps after index 19 along "south_north"', data, ON_MAP, wind=AT_10_M)
    assert bench.end(data, ON_MAP, wind=AT_10_M, **key) == blown_east(3, ON_MAP)


def test_a_grid_that_was_turned_round_against_its_angle(bench):
    bench.refusal("COSALPHA shows", reverse(wrf(), "south_north", "west_east"), ON_MAP, wind=AT_10_M)
    assert bench.end(wrf(), ON_MAP, wind=AT_10_M) == blown_east(3, ON_MAP)
    turned = reverse(roms(), "eta_", "xi_")
    bench.refusal("angle shows", turned, AT_SEA)
    assert bench.end(roms(), AT_SEA) == blown_east(0.5, AT_SEA)
    assert bench.end(turned, AT_SEA, wind=["u_eastward", "v_northward"]) == blown_east(0.5, AT_SEA)


def test_wrfs_grid_that_was_turned_round_and_has_lost_its_angle(bench):
    data = wrf().drop_vars("COSALPHA").assign_attrs(MAP_PROJ=1, STAND_LON=-98.0)
    turned = reverse(data, "south_north", "west_east")
    bench.refusal("STAND_LON show that its columns are reversed", turned, ON_MAP, wind=AT_10_M)
    assert bench.end(data, ON_MAP, wind=AT_10_M) == blown_east(3, ON_MAP)
    bench.end(turned, ON_MAP, wind=AT_10_M, wind_along="east and north")
    bench.refusal("reversed", turned.assign_attrs(MAP_PROJ=3, STAND_LON=0.0), ON_MAP, wind=AT_10_M)
    renamed = turned[[*AT_10_M, "XLONG", "XLAT", "XTIME"]].copy(deep=True).rename(XLONG="lon", XLAT="lat")
    renamed.U10.attrs["coordinates"] = renamed.V10.attrs["coordinates"] = "lon lat XTIME"
    bench.refusal("reversed", renamed, ON_MAP, wind=AT_10_M)
    # Beyond a pole, and on a rotated grid, x may well run west.
    bench.end(turned.assign_attrs(MAP_PROJ=2, STAND_LON=58.0), ON_MAP, wind=AT_10_M)
    bench.end(turned.assign_attrs(MAP_PROJ=6), ON_MAP, wind=AT_10_M)


@pytest.mark.parametrize("lost", [["XC", "YC"], ["i", "i_g"]])
def test_mitgcms_faces_cut_apart_from_its_centres(bench, lost):
    (xc, yc), (xg, yg), still = sheet(), sheet(-0.5, -0.5), np.zeros((2, 30, 40))
    axes = {"time": ("time", [0.0, 24], HOURS), "i": range(40), "i_g": range(40)}
    axes |= {"XC": (("j", "i"), xc, EAST), "YC": (("j", "i"), yc, NORTH)}
    axes |= {"XG": (("j_g", "i_g"), xg, EAST), "YG": (("j_g", "i_g"), yg, NORTH)}
    jet = still + 0.5 * (np.arange(40) == 10)
    data = xr.Dataset({"UVEL": (("time", "j", "i_g"), still, SPEED), "VVEL": (("time", "j_g", "i"), jet, SPEED)}, axes)
    data = data.isel(i=slice(5, 25)).drop_vars(lost)
    for first in (0, 4):
        bench.refusal("cut all files to the same columns", data.isel(i_g=slice(first, first + 21)), AT_SEA)
    assert bench.end(data.isel(i_g=slice(5, 26)), AT_SEA) == pytest.approx([11, 1.5 + 0.5 * DAY / DEGREE], abs=0.01)


def test_wrf_without_its_lowest_layers_or_its_ground(bench):
    data, seed = wrf().isel(bottom_top=slice(4, None), bottom_top_stag=slice(4, None)), (*ON_MAP, 2500)
    data.W[:] = -0.01
    bench.refusal("ZNW shows.*keep HGT", data.drop_vars("HGT"), seed)
    assert bench.end(data, seed)[2] == pytest.approx(2500 - 0.01 * DAY, abs=1)


def test_a_map_that_no_grid_mapping_names(bench):
    bare = closed_forms.on_map(along_grid=False).drop_vars("crs")
    del bare.u.attrs["grid_mapping"], bare.v.attrs["grid_mapping"]
    wkt = LAMBERT.crs.to_wkt()
    data = bare.assign_coords(spatial_ref=((), 0, {"crs_wkt": wkt}))
    bench.refusal('crs_wkt of "spatial_ref".*copy that', data, LAMBERT(*ON_MAP))
    assert bench.end(data, ON_MAP, projection=wkt) == blown_east(3, ON_MAP)
    data = bare.assign_attrs(proj4=LAMBERT.srs)
    key, _ = bench.refusal("proj4 of the file", data, LAMBERT(*ON_MAP))
    assert bench.end(data, ON_MAP, **key) == blown_east(3, ON_MAP)


@pytest.mark.parametrize(("wind", "mask"), [(["u_eastward", "v_northward"], "rho"), (["u", "v"], "u")])
def test_currents_on_the_land_of_a_mask(bench, wind, mask):
    data = roms().drop_vars("mask_rho")
    data["mask_" + mask] = (data["lon_" + mask] < 11.14).astype(float).drop_attrs(deep=False)
    bench.refusal(f'"mask_{mask}" has land', data, AT_SEA, wind=wind, land="still")
    data[wind[0]] = data[wind[0]].where(data["mask_" + mask])
    assert 11.1 < bench.end(data, AT_SEA, wind=wind, land="still")[0] <= 11.2


def test_a_c_grids_currents_at_two_depths(bench):
    u, v, mesh = nemo([5.0, 50, 500])
    bench.refusal("it is at 500 m, but", [u.isel(depthu=0), v.isel(depthv=2)], AT_SEA, mesh=bench.save(mesh))
    assert bench.end([u.isel(depthu=0), v.isel(depthv=0)], AT_SEA, mesh=bench.save(mesh)) == blown_east(0.5, AT_SEA)


def test_etadot_is_a_rate_of_eta_and_not_of_level_numbers(bench):
    def on(labels):
        data = box(levels=("hybrid", labels, {"units": "1", "positive": "down"}), u=1, v=0, etadot=1e-6)
        return data.assign(etadot=data.etadot.assign_attrs(units="s**-1"))

    keys, seed = {"levels": "as labelled", "wind": ["u", "v", "etadot"]}, (10, 20, 2)
    bench.refusal("rate of eta.*only two winds", on([1.0, 2, 3]), seed, **keys)
    assert bench.end(on([1.0, 2, 3]), seed, **keys | {"wind": ["u", "v"]}) == blown_east(1, seed)
    assert bench.end(on([0.2, 0.6, 1]), (10, 20, 0.5), **keys)[2] == pytest.approx(0.5 + 1e-6 * DAY)


@pytest.mark.parametrize("holder", ["the file", "the wind"])
def test_a_quarter_of_healpix_that_keeps_its_nside(bench, holder):
    u = 20 * np.cos(np.radians(healpy.pix2ang(32, np.arange(12 * 32**2), nest=True, lonlat=True)[1]))
    on = ("time", "cell")
    data = xr.Dataset(
        {"u": (on, [u, u], SPEED), "v": (on, [0 * u, 0 * u], SPEED)}, {"time": ("time", [0.0, 24], HOURS)}
    )
    (data if holder == "the file" else data.u).attrs["healpix_nside"] = 32
    bench.refusal("has 12288 cells", data.isel(cell=slice(3072)), healpix_order="nested")
    assert bench.end(data, healpix_order="nested") == pytest.approx([10 + 20 * DAY / DEGREE, 20], abs=0.05)


def test_the_wind_of_one_member_does_not_serve_all(bench):
    three = xr.concat([box(u=3 * member, v=0) for member in range(3)], "number").assign_coords(number=[0, 1, 2])
    one = three.isel(number=1, drop=True)
    bench.refusal("no members here, but has them in", [three.isel(time=[0]), one.isel(time=[1]), three.isel(time=[2])])
    bench.refusal("realization_index shows", [one[["u"]].assign_attrs(realization_index=1), three[["v"]]])
    assert bench.end([three.isel(time=[nth]) for nth in range(3)]) == blown_east(6)
    assert bench.end([three[["u"]], one[["v"]]]) == blown_east(6)


def test_sound_files_are_not_refused_for_false_causes(bench):
    joined = box()
    joined.time.attrs |= {"valid_min": 0.0, "valid_max": 0.0}
    assert bench.end(joined) == blown_east(10)
    assert bench.end(wrf().transpose(), ON_MAP, wind=AT_10_M) == blown_east(3, ON_MAP)
    assert bench.end(wrf().transpose(), (*ON_MAP, 900)) == blown_east(3, (*ON_MAP, 900))

    def rotated(columns):
        data = box(lon=columns, lat=range(-10, 10)).rename(lon="rlon", lat="rlat")
        data["pole"] = (), 0, {"grid_north_pole_longitude": 180.0, "grid_north_pole_latitude": 40.0}
        data.pole.attrs["grid_mapping_name"] = "rotated_latitude_longitude"
        data.rlon.attrs = data.rlat.attrs = {"units": "degrees"}
        return bench.end(data, (0, 50), wind_along="grid")

    assert rotated(np.arange(-20, 21) % 360) == pytest.approx(rotated(np.arange(-20, 21)))
    assert rotated(np.arange(-20, 21)) == pytest.approx([11.98, 49.38], abs=0.02)


def test_the_surface_pressure_is_that_of_the_winds_own_file(bench):
    own = closed_forms.cmip()
    other = own[["ps"]].copy(data={"ps": own.ps.values + 3000})
    assert bench.end([other, own], ALOFT) == blown_east(15, ALOFT)
    bench.refusal('"ps": its snapshot at .* is also in', [other, own[["ps"]], own.drop_vars("ps")], ALOFT)


def test_icons_heights_of_another_run(tmp_path):
    ours = mountains.icon()
    theirs = ours[["z_ifc"]].copy(data={"z_ifc": 1.5 * ours.z_ifc.values})
    named = [ours[["u", "v", "w"]].assign_attrs(uuidOfVGrid="11-11"), theirs.assign_attrs(uuidOfVGrid="22-22")]
    for cause, files in (("uuidOfVGrid", named), ('"z_mc"', [ours.drop_vars("z_ifc"), theirs])):
        assert cause in tidewright("reference", mountains.job_of(tmp_path, files), expect=2).stderr
    job = mountains.job_of(tmp_path, [ours.drop_vars("z_ifc"), ours[["z_ifc"]]])
    mountains.assert_near(mountains.ends(job), mountains.exact_ends(mountains.SEEDS), 20, 2)


def test_icons_half_levels_that_cdo_merged_with_the_full_ones(bench):
    def job(last):
        whole = mountains.icon()[["u", "v", "w", "z_mc"]]
        return mountains.job_of(bench.folder, xr.load_dataset(bench.tool(f"cdo sellevel,2/{last}", whole)))

    assert "select one level more" in tidewright("reference", job(12), expect=2).stderr
    mountains.assert_near(mountains.ends(job(13)), mountains.exact_ends(mountains.SEEDS), 20, 2)
