"""What is in doubt about a ring grid, or is not read, is refused by its name."""

import numpy as np
import pytest
import ring_files as rings
import tidewright as tw
import xarray as xr
from ring_files import as_cdo_writes, as_cfgrib_opens, gaussian_message, healpix, healpix_message, write_grib


def trace(field, **keys):
    keys = {"wind": ["u", "v"], "runtime": "6h", "step": "1h", "progress": False} | keys
    return tw.trace(tw.rk4, field, [(10, 20, 500)], **keys)


def indexed():
    return healpix(4).assign_coords(cell=np.arange(192))


def with_attributes(data, **attributes):
    return data.assign(u=data.u.assign_attrs(attributes))


def gaussian():
    return as_cfgrib_opens(gaussian_message("O32"))


def unordered():
    return healpix(4, healpix_nside=4)


AS_RING = {"healpix_order": "ring"}
DATASETS = {
    "no mark": (lambda: rings.dataset(rings.noise(*rings.healpix_points(4, "ring"))), {}, "HEALPix.*healpix_order"),
    "no order": (lambda: healpix(4, healpix_nside=4), {}, "nothing gives the order.*healpix_order"),
    "cfgrib's": (lambda: as_cfgrib_opens(healpix_message(4)), {}, "nothing gives the order"),
    "key against file": (lambda: healpix(4), {"healpix_order": "ring"}, "disagree on the order"),
    "two attributes": (lambda: healpix(4, healpix_order="ring", indexing_scheme="nested"), {}, "disagree on the order"),
    "key against variable": (
        lambda: with_attributes(unordered(), healpix_order="nest"),
        AS_RING,
        "disagree on the order",
    ),
    "key against fits": (lambda: healpix(4, ORDERING="NESTED"), AS_RING, "disagree on the order"),
    "bare index": (lambda: healpix(4).assign_coords(cell_ids=("cell", np.arange(192)[::-1])), {}, "is 191 at cell 0"),
    "bare latitudes": (
        lambda: healpix(4).assign_coords(lats=("cell", rings.healpix_points(4, "ring")[1])),
        {},
        '"lats" is',
    ),
    "key against points": (lambda: as_cfgrib_opens(healpix_message(4)), {"healpix_order": "ring"}, "itude. is"),
    "bad key": (lambda: healpix(4), {"healpix_order": "nest"}, 'must be "nested" or "ring"'),
    "key on gaussian": (gaussian, {"healpix_order": "ring"}, "not on a HEALPix grid"),
    "many resolutions": (lambda: healpix(4, indexing_scheme="nuniq"), {}, "nuniq"),
    "a quarter": (lambda: healpix(4).isel(cell=slice(48)), {}, "region of HEALPix"),
    "no power of two": (lambda: healpix(3, "ring", healpix_order="nested"), {}, "no whole HEALPix grid"),
    "two cells swapped": (lambda: indexed().isel(cell=np.r_[:100, 101, 100, 102:192]), {}, "is 101 at cell 100"),
    "ellipsoid": (lambda: healpix(4, indexing_scheme="nested", inverse_flattening=298.3), {}, "ellipsoid"),
    "along the faces": (lambda: with_attributes(healpix(4), standard_name="x_wind"), {}, "turn the winds"),
    "said to be along them": (lambda: healpix(4), {"wind_along": "grid"}, "along HEALPix's faces"),
    "another reduced grid": (lambda: with_attributes(gaussian(), GRIB_gridType="reduced_ll"), {}, "reduced_ll"),
    "staggered": (lambda: healpix(4), {"staggering": "nemo"}, "leave out staggering"),
    "no lengths": (lambda: with_attributes(gaussian(), GRIB_pl="lost"), {}, "points in each ring"),
    "gaussian region": (lambda: gaussian().isel(values=slice(999)), {}, "region of one"),
    "sorted": (lambda: gaussian().sortby("latitude"), {}, '"latitude" is -87'),
    "cdo from the south": (lambda: as_cdo_writes(gaussian_message("O32")).sortby("lat"), {}, "from the north"),
    "cdo's lists lost": (lambda: as_cdo_writes(gaussian_message("O32"))[["u", "v"]], {}, "reduced_points.*is missing"),
}


@pytest.mark.parametrize("case", DATASETS)
def test_a_dataset(case):
    make, keys, complaint = DATASETS[case]
    with pytest.raises(tw.BadInput, match=complaint):
        trace(make(), **keys)


@pytest.mark.parametrize(
    ("keys", "complaint"),
    [
        ({"ordering": 255}, "neither ring nor nested"),
        ({"longitudeOfFirstGridPointInDegrees": 0}, "45° east"),
        ({"gridPointPosition": 3}, "centres"),
        ({"scanningMode": 64}, "northward"),
        ({"Nside": 8}, "whole globe"),
        ({"uvRelativeToGrid": 1}, "turn the winds"),
    ],
)
def test_healpix_in_grib(tmp_path, keys, complaint):
    with pytest.raises(tw.BadInput, match=complaint):
        trace(write_grib(tmp_path / "w.grib", healpix_message(4), **keys))


@pytest.mark.parametrize("edition", [1, 2])
@pytest.mark.parametrize(
    "keys",
    [{"longitudeOfFirstGridPointInDegrees": 180}, {"longitudeOfLastGridPointInDegrees": 350}, {"jScansPositively": 1}],
)
def test_a_gaussian_grid_in_grib(tmp_path, edition, keys):
    with pytest.raises(tw.BadInput, match="reduced Gaussian grid is a region, or does not run"):
        trace(write_grib(tmp_path / "w.grib", gaussian_message("N32", edition), **keys))


def test_files_in_different_orders(tmp_path):
    healpix(4).isel(time=[0]).to_netcdf(tmp_path / "0.nc")
    healpix(4, "ring").isel(time=[1]).to_netcdf(tmp_path / "1.nc")
    with pytest.raises(tw.BadInput, match=r"the grids disagree.*ring order.*nested order"):
        trace(str(tmp_path / "*.nc"))


def test_a_regridded_field_is_not_taken_for_the_healpix_that_it_still_names():
    """It has as many columns as that had cells."""
    axes = {
        "lat": ("lat", np.linspace(-90, 90, 48), {"units": "degrees_north"}),
        "lon": ("lon", np.arange(192) * 1.875, {"units": "degrees_east"}),
    }
    data = healpix(4).isel(cell=xr.DataArray(np.tile(np.arange(192), (48, 1)), axes, ["lat", "lon"]))
    clean = xr.Dataset({name: (data.u.dims, data[name].values, {"units": "m/s"}) for name in "uv"}, data.coords)
    assert trace(data).lon.equals(trace(clean.drop_vars("crs")).lon)


def test_on_trust_cells_that_were_reordered_and_have_no_coordinate():
    moved = healpix(4).roll(cell=5)
    sound = healpix(4, flow=lambda lon, lat: rings.noise(np.roll(lon, 5), np.roll(lat, 5)))
    assert moved.identical(sound)
    with pytest.raises(tw.BadInput, match="is 187 at cell 0"):
        trace(indexed().roll(cell=5, roll_coords=True))


def test_on_trust_the_first_quarter_of_a_healpix_grid_that_does_not_give_its_size():
    quarter = healpix(4, healpix_order="nest").isel(cell=slice(48))
    values = {name: each[0, 0].values for name, each in quarter.items()}
    assert quarter.identical(healpix(2, flow=lambda *_: values, healpix_order="nest"))
