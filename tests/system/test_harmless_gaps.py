"""Missing values that no particle needs end nothing, and a Dataset hides none that its file has."""

import numpy as np
import pytest
import tidewright as tw
import xarray as xr
from python_fields import QUIET, globe

AN_HOUR = {"runtime": "1h", "step": "10min"} | QUIET
DEGREE = 6371229.0 * np.pi / 180


def over_a_ridge():
    """The levels are at 9, 5 and 1 km, with 30, 20 and 10 m/s. The ground is at 2 km, but at sea level on 0 E."""
    air = globe()
    air["u"] = air.u.copy(data=air.u * xr.DataArray([3, 2, 1], dims="level"))
    air["zg"] = (400 * air.u - 3000).assign_attrs(units="m")
    air["orog"] = (air.v.isel(time=0, level=0, drop=True) + 2000 * (air.lon > 0)).assign_attrs(units="m")
    return air


def traced(air, **more):
    return tw.trace("rk4", air, level_heights="zg", ground_height="orog", lat=0, z=3000, **AN_HOUR | more)


def test_a_wind_that_is_missing_under_the_ground_is_that_above():
    air = over_a_ridge()
    masked = air.assign({name: air[name].where(air.zg > air.orog) for name in "uv"})
    result = traced(masked, lon=[10, 50])
    xr.testing.assert_equal(result, traced(air.assign(u=masked.u.fillna(20)), lon=[10, 50]))
    assert (result.lon[1, -1] - 50) * DEGREE / 3600 == pytest.approx(20)


def test_but_not_one_that_is_missing_in_the_air():
    air = over_a_ridge()
    with pytest.warns(match="1 of 2 trajectories ended on a fill value"):
        traced(air.assign(u=air.u.where(air.level < 850)), lon=[10, 50])


def test_a_grid_needs_temperatures_only_where_it_is():
    air = globe(t=(250.0, "K"))
    air["sp"] = (air.v.isel(level=0, drop=True) + 1e5).assign_attrs(units="Pa")

    def summed(field, x):
        grid = {"x": x, "y": [-9, 9, 1], "z": [400, 600], "quantity": "concentration"}
        how = {"temperature": "t", "surface_pressure": "sp", "grid": grid}
        return tw.trace("rk4", field, lon=[10, 160], lat=0, z=500, **how, **AN_HOUR).concentration.item()

    with_gap = air.assign(t=air.t.where(air.lon != 160))
    assert summed(with_gap, [0, 20, 1]) == summed(air, [0, 20, 1]) > 0
    with pytest.raises(tw.TidewrightError, match="fill values in"):
        summed(with_gap, [150, 170, 1])


@pytest.mark.parametrize("attribute", ["nodata", "fill_value"])
@pytest.mark.parametrize("factor", [None, 1.0])
def test_a_datasets_packed_marks_are_missing_by_any_name(tmp_path, attribute, factor):
    air = globe()
    packed = np.where(air.v + air.lon == 160, -9999, 5000).astype("i2")
    air["u"] = (air.u.dims, packed, {"units": "m/s", "scale_factor": 0.002, attribute: np.int16(-9999)})
    air.to_netcdf(tmp_path / "wind.nc")
    opened = xr.load_dataset(tmp_path / "wind.nc")
    if factor:
        opened["u"] = (opened.u.dims, opened.u.values * factor, {"units": "m/s"})
    with pytest.warns(match="1 of 2 trajectories ended on a fill value"):
        tw.trace("rk4", opened, lon=[10, 160], lat=0, z=500, **AN_HOUR)


def test_a_datasets_true_depths_are_held_against_its_labels():
    sea = globe().assign_coords(level=("level", [5.0, 50, 100], {"units": "m", "positive": "down"}))

    def with_depths(share):
        depths = (sea.v.dims, (sea.v + sea.level * share).values, {"units": "m"})
        return tw.trace("rk4", sea.assign(gdept_0=depths), lon=10, lat=0, z=40, **AN_HOUR)

    assert with_depths(1).z[0, -1] == 40
    with pytest.raises(tw.BadInput, match="gdept_0"):
        with_depths(0.4)
