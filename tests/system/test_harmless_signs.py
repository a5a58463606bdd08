"""What tools and models leave in sound files neither changes the answer nor causes a refusal."""

import closed_forms
import numpy as np
import pytest
from closed_forms import DAY, HOURS, blown_east, box

bench = closed_forms.bench


def test_a_mark_from_before_packing_is_no_code(bench):
    data = box(u=-9.999, v=0)
    data.u.attrs["nodata"] = -9999.0
    path = bench.save(data, encoding={"u": {"dtype": "i2", "scale_factor": 0.001, "_FillValue": -32767}})
    assert bench.end(path) == blown_east(-9.999)


def cams_means(hours):
    data = box(hours=hours, U=lambda d: np.maximum(d.time - 12, 0) / 10, V=0).assign_attrs(source="CAM")
    data["time_bnds"] = ("time", "nbnd"), np.c_[np.maximum(data.time - 24, 0), data.time]
    data.time.attrs["bounds"] = "time_bnds"
    data.U.attrs["cell_methods"] = data.V.attrs["cell_methods"] = "time: mean"
    return data


def test_an_initial_state_does_not_set_the_step_of_means(bench):
    assert bench.end(cams_means(range(0, 121, 24))) == blown_east(1.2)
    bench.refusal("no snapshot between", cams_means((0, 24, 72)))


def test_bounds_in_units_of_their_own(bench):
    data = cams_means(range(24, 121, 24))
    data["time_bnds"] = data.time_bnds.dims, data.time_bnds.values / 24
    data.time_bnds.attrs["own"] = HOURS["units"].replace("hours", "days")
    assert bench.end(bench.tool("ncrename -a time_bnds@own,units", data), start="2020-01-02") == blown_east(3.6)


def test_an_unread_surface_pressure_beside_a_wind_without_levels(bench):
    data = box()
    data.assign(sp=(data.u * 100).astype("f2").assign_attrs(units="hPa")).to_zarr(path := bench.folder / "w.zarr")
    assert bench.end(path) == blown_east(10)


def test_a_latitude_whose_comment_names_longitude(bench):
    data = box()
    data.lat.attrs["comment"] = "same spacing as longitude"
    assert bench.end(data) == blown_east(10)


def test_a_vertical_datum_is_no_map(bench):
    data = box().rename(lon="x", lat="y").assign_attrs(vertical_datum="EPSG:5703")
    data = data.assign_coords({name: (name, data[name].values * 1e5, {"units": "m"}) for name in "xy"})
    assert bench.end(data) == pytest.approx([10 + 10 * DAY, 20], abs=1)


def means_with_an_instantaneous_scalar(days=5):
    data = box(hours=24 * np.arange(1, days + 1), U=10, V=0, Q=0).assign_attrs(source="CAM")
    data["time_bnds"] = ("time", "nbnd"), np.c_[data.time - 24, data.time]
    data.time.attrs, data.Q.attrs = data.time.attrs | {"bounds": "time_bnds"}, {"units": "kg/kg"}
    data.U.attrs["cell_methods"] = data.V.attrs["cell_methods"] = "time: mean"
    return data


def test_means_beside_an_instantaneous_scalar_are_refused_for_that(bench):
    [key] = bench.refusal('only one of it and "U" is a mean', means_with_an_instantaneous_scalar(), scalars=["Q"])
    assert bench.end(means_with_an_instantaneous_scalar(), scalars=["Q"], **key) == blown_east(10)
