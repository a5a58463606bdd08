"""Where a grid's points are, as models really write them: rounded, repeated for each time, in metres, or beyond a pole."""

import numpy as np
import pytest
import tidewright as tw
import xarray as xr
from ocean_files import RADIUS, current, saved, traced, write_job
from python_fields import QUIET, box
from test_ocean import axis, refused
from test_ocean_files import c_grid_on_axes

DEGREE, RUN = np.pi * RADIUS / 180, 864_000


def globe(lon=None, lat=None):
    lon, lat = np.arange(0, 360, 10) if lon is None else lon, np.arange(-10, 11, 5) if lat is None else lat
    ones = np.ones((len(lat), len(lon)))
    axes = {"lon": axis("lon", lon, "degrees_east"), "lat": axis("lat", lat, "degrees_north")}
    return xr.Dataset({"u": current(("lat", "lon"), ones), "v": current(("lat", "lon"), 0 * ones)}, axes)


def end_of(folder, field, seed):
    return traced(write_job(folder, field, [seed]))[-1]


@pytest.mark.parametrize("way", [1, -1])
@pytest.mark.parametrize(
    ("count", "spacing"),
    [(256, 1.406), (512, 0.703), (128, 2.8), (128, 2.813), (2160, 0.1666), (4320, 0.0833), (256, 1.4)],
)
def test_a_global_grid_with_a_rounded_spacing_goes_round(tmp_path, count, spacing, way):
    end = end_of(tmp_path, saved(tmp_path, globe(np.float32(np.arange(count) * spacing)[::way])), [355, 0])
    assert end[1] == RUN
    assert end[2] % 360 == pytest.approx(355 + RUN / DEGREE - 360)


def test_the_wind_is_linear_across_a_wide_last_cell(tmp_path):
    data = globe(np.arange(128) * 2.8)
    data.u[:], data.v[:, 0] = 0, 0.1
    end = end_of(tmp_path, saved(tmp_path, data), [357.8, 0])  # midway
    assert end[3] == pytest.approx(0.05 * RUN / DEGREE)


@pytest.mark.parametrize("lon", [np.arange(359), np.arange(0, 241, 80)])
def test_a_region_does_not_go_round(tmp_path, lon):
    assert end_of(tmp_path, saved(tmp_path, globe(lon)), [lon[-1] - 1, 0])[1] < RUN


@pytest.mark.parametrize(
    "lat", [np.arange(-9, 92, 2), np.arange(91, -10, -2), np.arange(-91, 10, 2), np.arange(-91, 92, 2)]
)
def test_an_empty_row_beyond_a_pole(tmp_path, lat):
    data = globe(lat=lat)
    data.u.values[:] = 1 + lat[:, None] / 100
    seeds = [[5, 0], [5, 8], [5, -8]]
    clean = traced(write_job(tmp_path, saved(tmp_path, data.isel(lat=abs(lat) < 90)), seeds))
    rows = traced(write_job(tmp_path, saved(tmp_path, data.where(abs(data.lat) < 90)), seeds))
    np.testing.assert_allclose(rows, clean, atol=1e-9)


def test_rows_far_beyond_a_pole_are_refused(tmp_path):
    refused(tmp_path, saved(tmp_path, globe(lat=np.arange(0, 181, 10))), "beyond a pole", seeds=[[5, 20]])


def nest(shifts):
    """Surface winds as WRF lays them out, with the nest so many degrees east at each time."""
    on = ("Time", "south_north", "west_east")
    shift, lat, lon = np.meshgrid(shifts, np.arange(-1, 1.1, 0.1), np.arange(0, 8, 0.1), indexing="ij")
    lon = lon + shift
    points = {"XLONG": (on, lon, {"units": "degree_east"}), "XLAT": (on, lat, {"units": "degree_north"})}
    times = {"XTIME": ("Time", np.linspace(0, RUN / 60, len(shifts)), {"units": "minutes since 1970-01-01"})}
    winds = {"U10": current(on, 0.1 + 0.02 * lon), "V10": current(on, 0 * lon)}
    return xr.Dataset(winds, points | times, {"TITLE": " OUTPUT FROM WRF V4.4 MODEL"})


SURFACE, NAMED = {"wind": ["U10", "V10"]}, {"coordinates": ["XLONG", "XLAT"]}


@pytest.mark.parametrize("keys", [{}, NAMED, NAMED | {"mesh": "0.nc"}])
def test_points_that_are_repeated_for_each_time(tmp_path, keys):
    data = nest([0] * 6)
    for name, times in enumerate([[0, 1], [2], [3, 4, 5]]):
        data.isel(Time=times).to_netcdf(tmp_path / f"{name}.nc")
    end = end_of(tmp_path, SURFACE | keys | {"files": ["?.nc"]}, [3, 0])
    assert end[2] == pytest.approx(8 * np.exp(0.02 * RUN / DEGREE) - 5, abs=1e-4)


@pytest.mark.parametrize("shifts", [[0, 1, 2], [0] * 17 + [0.1] + [0] * 22])
@pytest.mark.parametrize("keys", [{}, NAMED, NAMED | {"mesh": "first.nc"}])
def test_a_moving_nest_is_refused(tmp_path, keys, shifts):
    nest(shifts).isel(Time=[0]).to_netcdf(tmp_path / "first.nc")
    refused(tmp_path, SURFACE | keys | saved(tmp_path, nest(shifts)), "its grid moves", "XLONG", seeds=[[3, 0]])


def test_a_moving_nest_is_refused_though_its_winds_do_not_name_their_points(tmp_path):
    data = nest([0, 1, 2])
    data.isel(Time=[0]).to_netcdf(tmp_path / "first.nc")
    field = SURFACE | NAMED | saved(tmp_path, data.reset_coords(["XLONG", "XLAT"])) | {"mesh": "first.nc"}
    refused(tmp_path, field | {"staggering": "none"}, "its grid moves", seeds=[[3, 0]])


def test_a_mesh_file_that_moves_is_refused(tmp_path):
    nest([0, 1, 2]).to_netcdf(tmp_path / "mesh.nc")
    refused(
        tmp_path,
        SURFACE | NAMED | saved(tmp_path, nest([0, 0])) | {"mesh": "mesh.nc"},
        "mesh.nc",
        "its grid moves",
        seeds=[[3, 0]],
    )


def harbour():
    j, i = np.meshgrid(np.arange(20) * 500.0, np.arange(30) * 500.0, indexing="ij")
    on, ways = ("N", "M"), (("u", 0.001, "eastward"), ("v", 0, "northward"))
    winds = {name: current(on, 0 * i + speed, standard_name=f"{way}_sea_water_velocity") for name, speed, way in ways}
    places = (("XZETA", 0.8 * i - 0.6 * j, "x"), ("YZETA", 0.6 * i + 0.8 * j, "y"))
    return xr.Dataset(
        winds, {name: (on, at, {"units": "m", "standard_name": f"projection_{a}_coordinate"}) for name, at, a in places}
    )


def test_a_curvilinear_grid_in_metres(tmp_path):
    assert end_of(tmp_path, saved(tmp_path, harbour()), [1000, 7000])[2:4] == pytest.approx([1864, 7000])


def test_one_that_names_a_map_is_flat_only_if_the_job_says_so(tmp_path):
    field = saved(tmp_path, harbour().assign(crs=((), 0, {"grid_mapping_name": "oblique_stereographic"})))
    refused(tmp_path, field, 'projection = "ignore"', seeds=[[1000, 7000]])
    assert end_of(tmp_path, field | {"projection": "ignore"}, [1000, 7000])[2:4] == pytest.approx([1864, 7000])


def test_moms_axes_are_in_doubt_in_the_arctic_alone(tmp_path):
    def mom(lat):
        return saved(tmp_path, globe(lat=lat).rename(lon="xu_ocean", lat="yu_ocean"))

    assert end_of(tmp_path, mom(np.arange(0, 61, 5)), [5, 0])[1] == RUN
    refused(
        tmp_path, field := mom(np.arange(0, 86, 5)), "may be nominal", '[field] projection = "ignore"', seeds=[[5, 0]]
    )
    assert end_of(tmp_path, field | {"projection": "ignore"}, [5, 0])[1] == RUN


@pytest.mark.parametrize(("name", "said"), [("xh", {}), ("lon", {"long_name": "h point nominal longitude"})])
def test_mom6s_axes_are_in_doubt_anywhere_since_a_region_may_be_curved(tmp_path, name, said):
    data = globe(lat=np.arange(0, 61, 5))
    data.lon.attrs.update(said)
    field = saved(tmp_path, data.rename(lon=name))
    refused(tmp_path, field, "may be nominal", '[field] projection = "ignore"', seeds=[[5, 0]])
    assert end_of(tmp_path, field | {"projection": "ignore"}, [5, 0])[1] == RUN


def unmarked(data, x, y):
    return data.drop_attrs(deep=False).rename(x=x, y=y).isel(time=0, z=0, drop=True)[["u", "v"]]


def test_east_and_north_may_come_in_either_order():
    field = box()
    field["u"] = (field.u * field.y / 5e5).assign_attrs(units="m/s")
    field = unmarked(field, "east", "north").transpose("east", "north")
    assert tw.trace(tw.rk4, field.assign(v=0 * field.v), x=5e5, y=1e5, runtime="1d", step="1d", **QUIET).x[0, -1] == (
        pytest.approx(5e5 - 86400 / 5)
    )


def test_on_trust_unmarked_dimensions_in_the_other_order_equal_another_wind():
    field = box()
    field["u"] = (field.u * field.y / 5e5).assign_attrs(units="m/s")
    other = box()
    other["u"] = (other.u * other.x / 5e5).assign_attrs(units="m/s")
    turned, sound = unmarked(field, "a", "b").transpose("a", "b"), unmarked(other, "b", "a")
    # HDF5 would hold the second at which each was written.
    first, second = (bytes(one[["a", "b", "u", "v"]].to_netcdf(format="NETCDF3_64BIT")) for one in (turned, sound))
    assert first == second


def test_the_job_may_say_that_the_axes_of_moms_c_grid_are_true(tmp_path):
    sea = c_grid_on_axes(np.arange(20), np.arange(10))
    sound = end_of(tmp_path, saved(tmp_path, sea), [5, 3.5])
    refused(tmp_path, field := saved(tmp_path, sea.rename(Xp1="xq")), '[field] projection = "ignore"', seeds=[[5, 3.5]])
    np.testing.assert_array_equal(end_of(tmp_path, field | {"projection": "ignore"}, [5, 3.5]), sound)


def test_an_a_grid_under_nemos_names_is_told_the_key_that_helps(tmp_path):
    sea = harbour()
    for name in "uv":
        sea[name] = sea[name].expand_dims(f"depth{name}")
        sea.coords[f"depth{name}"] = axis(f"depth{name}", [0], positive="down")
    refused(tmp_path, field := saved(tmp_path, sea), '[field] staggering = "none"', seeds=[[1000, 7000]])
    assert end_of(tmp_path, field | {"staggering": "none"}, [1000, 7000])[2:4] == pytest.approx([1864, 7000])
