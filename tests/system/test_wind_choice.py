"""Without `wind`, the wind's variables are chosen on evidence, or else the job is told what to add."""

import re
import tomllib
from dataclasses import replace

import pytest
import stores
import tidewright as tw
import xarray as xr
from harness import tidewright
from other_formats import exact_winds, grib_messages
from python_fields import QUIET, box, globe

DAY = {"x": 5e5, "y": 5e5, "z": 50, "runtime": "1d", "step": "6h"} | QUIET
HOUR = {"lon": 20, "lat": 0, "z": 500, "runtime": "1h", "step": "1h"} | QUIET


def last(result, name):
    return result[name].values[0, -1]


def test_the_vertical_wind_is_found_in_any_file(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    box()[["w"]].to_netcdf("data_0.nc")
    box()[["u", "v"]].to_netcdf("data_1.nc")
    for form in ("data_*.nc", "data_{0,1}.nc", ["data_1.nc", "d*_0.nc"], box().rename(w="wo")):
        assert last(tw.trace(tw.rk4, form, **DAY), "z") == pytest.approx(136.4)
    with pytest.raises(tw.BadInput, match="w.nc cannot be read"):
        tw.trace(tw.rk4, ["data_1.nc", "http://127.0.0.1:1/w.nc"], **DAY)
    with pytest.raises(tw.BadInput, match="`w`"):
        tw.trace(tw.rk4, [box().drop_vars("w"), box()], **DAY)


def test_the_wind_is_found_at_a_url(tmp_path):
    (root := tmp_path / "root").mkdir()
    field = box()
    field[["u", "v"]].to_netcdf(root / "uv.nc")
    field[["w"]].to_netcdf(root / "w.nc")
    field.to_zarr(root / "a.zarr", zarr_format=2, consolidated=True)
    field[["u", "v"]].to_zarr(root / "uv.zarr", zarr_format=2, consolidated=True)
    field[["w"]].to_zarr(root / "unlisted.zarr", zarr_format=2, consolidated=False)
    (root / "unlisted.zarr/index.html").write_text("<html></html>")
    field.rename(w="lift").to_netcdf(root / "unknown.nc")
    for name, meaning in zip("uvw", ["eastward_wind", "northward_wind", "upward_air_velocity"], strict=True):
        field[name].attrs["standard_name"] = meaning
    field.rename(u="a", v="b", w="c").to_netcdf(root / "standard.nc")
    with stores.nginx(root, tmp_path / "nginx") as url:
        for form in (f"{url}/{{uv,w}}.nc", [root / "uv.nc", f"{url}/w.nc"], f"{url}/a.zarr", f"{url}/standard.nc"):
            assert last(tw.trace(tw.rk4, form, **DAY), "z") == pytest.approx(136.4)
        assert last(tw.trace(tw.rk4, f"{url}/uv.nc", **DAY), "z") == 50
        refusals = {
            "{uv,unlisted}.zarr": "^wind: say which",
            "unknown.nc": "^wind: `lift` may be",
            "absent.nc": "absent.nc",
        }
        for name, why in refusals.items():
            with pytest.raises(tw.BadInput, match=why):
                tw.trace(tw.rk4, f"{url}/{name}", **DAY)


def test_the_wind_is_found_in_grib(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    winds = exact_winds()
    for name in "uvw":
        (tmp_path / f"{name}.grib").write_bytes(
            b"".join(grib_messages(replace(winds, values={name: winds.values[name]})))
        )
    for form, wind in [("*.grib", ["u", "v", "w"]), (["u.grib", "v.grib"], ["u", "v"])]:
        found, named = (
            tw.trace(tw.rk4, form, longest_interval="3h", **HOUR, **options) for options in ({}, {"wind": wind})
        )
        assert found.z.equals(named.z) and found.lon.equals(named.lon) and (last(found, "z") != 500) == ("w" in wind)


def test_what_is_only_named_like_a_vertical_wind_is_not_taken_for_one():
    for name, attributes in [
        ("W", {"standard_name": "wind_speed"}),
        ("OMEGA", {"units": "s-1"}),
        ("wo", {"units": "m3/s"}),
    ]:
        field = box().rename(w=name)
        field[name].attrs.update(attributes)
        assert last(tw.trace(tw.rk4, field, **DAY), "z") == 50
    for name in "wW":
        field = box().rename(w=name)
        field[name].attrs["long_name"] = "Wind speed"
        with pytest.raises(tw.BadInput, match=f"^wind: `{name}` may be"):
            tw.trace(tw.rk4, field, **DAY)
    assert last(tw.trace(tw.rk4, box().rename(w="W").isel(z=0, drop=True), **DAY | {"z": None}), "x") == 5e5 - 86400


def test_the_drift_of_ice_is_not_taken_for_a_current_of_unknown_name():
    field = box(a=(1.0, "m/s"), b=(1.0, "m/s")).drop_vars("w").rename(u="ui", v="vi")
    field.ui.attrs["standard_name"], field.vi.attrs["standard_name"] = "sea_ice_x_velocity", "sea_ice_y_velocity"
    with pytest.raises(tw.BadInput, match="^wind: say which"):
        tw.trace(tw.rk4, field, **DAY)
    assert last(tw.trace(tw.rk4, field[["ui", "vi"]], **DAY), "x") == 5e5 - 86400


@pytest.mark.parametrize("units", ["meters per second", "M/S", "m s^{-1}", "knots"])
def test_a_current_of_unknown_name_is_seen_however_its_units_are_spelt(units):
    field = box(a=(1.0, units), b=(1.0, units)).drop_vars("w").rename(u="ui", v="vi")
    field.ui.attrs["standard_name"], field.vi.attrs["standard_name"] = "sea_ice_x_velocity", "sea_ice_y_velocity"
    with pytest.raises(tw.BadInput, match="^wind: say which"):
        tw.trace(tw.rk4, field, **DAY)


@pytest.mark.parametrize(
    ("attributes", "is_current"),
    [({"units": units}, True) for units in ("km/h", "km day-1", "m s⁻¹", "meter_per_second")]
    + [({"units": "meters/day"}, True), ({"units": "meters"}, False), ({"units": "kilometres"}, False)]
    + [({}, True), ({"units": "cm/day", "long_name": "basal ice melt"}, True), ({"units": "1"}, False)],
)
def test_ice_is_not_traced_beside_what_may_be_a_current(attributes, is_current):
    field = box(ucur=(1.0, ""), vcur=(1.0, "")).drop_vars("w").rename(u="ui", v="vi")
    field.ui.attrs["standard_name"], field.vi.attrs["standard_name"] = "sea_ice_x_velocity", "sea_ice_y_velocity"
    field.ucur.attrs = field.vcur.attrs = attributes
    if is_current:
        with pytest.raises(tw.BadInput, match="^wind: say which"):
            tw.trace(tw.rk4, field, **DAY)
    else:
        assert last(tw.trace(tw.rk4, field, **DAY), "x") == 5e5 - 86400


def with_pair(field, names, standard_name=None, **only):
    """Adds two components at rest. `{}` in the standard name stands for their direction."""
    for name, way in zip(names.split(), ("eastward", "northward"), strict=True):
        said = {"standard_name": standard_name.format(way)} if standard_name else {}
        field = field.assign({name: xr.zeros_like(box().u.isel(only, drop=True)).assign_attrs(said)})
    return field


def described(**attributes):
    field = box()
    field.u.attrs.update(attributes)
    return field


@pytest.mark.parametrize(
    "field",
    [
        with_pair(box(), "uo vo"),
        with_pair(box(), "uwnd vwnd"),
        with_pair(box(), "a b", "{}_sea_water_velocity"),
        with_pair(described(standard_name="eastward_wind"), "uo vo", z=0),
        with_pair(described(long_name="U component of wind"), "a b", "surface_{}_sea_water_velocity", z=0),
        with_pair(described(standard_name="sea_ice_x_velocity"), "a b", "{}_sea_water_velocity"),
    ],
)
def test_of_two_flows_none_is_chosen_silently(tmp_path, field):
    field[["u", "v", "w"]].to_netcdf(tmp_path / "a.nc")
    field.drop_vars(["u", "v", "w"]).to_netcdf(tmp_path / "b.nc")
    for form in (field, [tmp_path / "a.nc", tmp_path / "b.nc"]):
        with pytest.raises(tw.BadInput, match="^wind: say which"):
            tw.trace(tw.rk4, form, **DAY)
    assert last(tw.trace(tw.rk4, field, wind=["u", "v"], **DAY), "x") == 5e5 - 86400


@pytest.mark.parametrize(
    "field",
    [
        with_pair(described(standard_name="eastward_wind"), "u10 v10", "{}_wind", z=0),  # ERA5
        with_pair(box(), "ubar vbar", "barotropic_{}_sea_water_velocity", z=0),  # ROMS
        with_pair(described(long_name="u-momentum component"), "u_eastward v_northward", "{}_sea_water_velocity"),
        with_pair(described(standard_name="sea_water_x_velocity"), "Uwind Vwind", "{}_wind", z=0),
        with_pair(box(), "ua va", z=0),  # POM's means over depth
        with_pair(box().rename(u="uo", v="vo"), "utotal vtotal", "surface_{}_sea_water_velocity"),
        box(U=(1.0, "Sv"), V=(1.0, "Sv")),
    ],
)
def test_the_flow_is_found_beside_its_usual_companions(field):
    assert last(tw.trace(tw.rk4, field, **DAY), "x") == 5e5 - 86400


def with_vertical(name, **attributes):
    field = globe(**{name: (0.1, "Pa/s")})
    field[name].attrs.update(attributes)
    return field


@pytest.mark.parametrize("alias", ["omega", "vertical_air_velocity_expressed_as_tendency_of_pressure"])
def test_the_vertical_wind_is_found_by_its_older_standard_names(alias):
    assert last(tw.trace(tw.rk4, with_vertical("a", standard_name=alias), **HOUR), "z") == pytest.approx(503.6)


@pytest.mark.parametrize(
    ("name", "attributes"),
    [
        ("Omega", {}),
        ("vvel", {}),
        ("VVEL", {"long_name": "Vertical velocity"}),
        ("a", {"long_name": "Lagrangian tendency of air pressure"}),
        ("wz", {"long_name": "Geometric vertical velocity", "units": "m s**-1"}),
        ("dzdt", {"units": "m/s"}),
        ("VerticalVelocity", {"units": "m/s"}),
        ("vertVelocityTop", {"units": "m s-1"}),
    ],
)
def test_a_vertical_wind_of_unknown_name_is_not_left_out_silently(name, attributes):
    field = with_vertical(name, **attributes)
    with pytest.raises(tw.BadInput, match=f"^wind: `{name}` may be the vertical"):
        tw.trace(tw.rk4, field, **HOUR)
    assert last(tw.trace(tw.rk4, field, wind=["u", "v"], **HOUR), "z") == 500
    assert last(tw.trace(tw.rk4, field.assign(w=globe(w=(0.1, "Pa/s")).w), **HOUR), "z") == pytest.approx(503.6)


def test_nor_is_one_that_nothing_describes():
    with pytest.raises(tw.BadInput, match="may be the vertical"):
        tw.trace(tw.rk4, with_vertical("VVEL", units="m/s"), **HOUR)


@pytest.mark.parametrize("units", ["pascal", "Pascals", "Pa s"])
def test_a_pressure_is_not_taken_for_a_vertical_wind(units):
    assert last(tw.trace(tw.rk4, with_vertical("a", units=units), **HOUR), "z") == 500


@pytest.mark.parametrize(
    "attributes",
    [
        {"long_name": "vertical eddy diffusivity", "units": "m2/s"},
        {"long_name": "tendency of vertical velocity", "units": "m s-2"},
        {"long_name": "salinity", "units": ""},
        {"standard_name": "wind_speed", "units": "m/s"},
        {"standard_name": "upward_sea_water_velocity_due_to_parameterized_mesoscale_eddies", "units": "m/s"},
    ],
)
def test_what_is_no_speed_or_has_a_standard_name_is_no_reason_to_ask_for_the_wind(attributes):
    assert last(tw.trace(tw.rk4, with_vertical("a", **attributes), **HOUR), "z") == 500


@pytest.mark.parametrize(
    "attributes",
    [{"long_name": said, "units": "m/s"} for said in ("dia-surface velocity", "settling velocity", "wind speed", "")]
    + [{"standard_name": name, "units": "m/s"} for name in ("unknown", "vertical_velocity", "Vertical Velocity")]
    + [{"units": units} for units in ("", "m s⁻¹", "m/year", "microbar/s")],
)
def test_any_other_possible_speed_on_the_levels_is(attributes):
    field = with_vertical("a", **attributes)
    with pytest.raises(tw.BadInput, match=re.escape('give wind=["u", "v", "a"], or else wind=["u", "v"]')):
        tw.trace(tw.rk4, field, **HOUR)
    assert last(tw.trace(tw.rk4, field.assign(a=field.a.isel(level=0, drop=True)), **HOUR), "z") == 500


@pytest.mark.parametrize(
    ("name", "attributes"),
    [
        ("wo", {"standard_name": "wo"}),
        ("rise", {"standard_name": "rise"}),
        ("wt", {"standard_name": "dia_surface_velocity"}),
        ("w", {"standard_name": "air_velocity"}),
        ("w", {"standard_name": "upward_sea_water_velocity_due_to_tides"}),
        *(("w", {"units": units}) for units in ("m/sec.", "m per sec.", "unknown", "1")),
    ],
)
def test_a_vertical_wind_with_a_label_of_its_authors_own_is_not_left_out(name, attributes):
    field = box().rename(w=name)
    field[name].attrs.update(attributes)
    try:
        result = tw.trace(tw.rk4, field, **DAY)
    except tw.BadInput as error:
        assert f'wind=["u", "v", "{name}"]' in str(error)
        result = tw.trace(tw.rk4, field, wind=["u", "v", name], units={name: "m/s"}, w_positive="up", **DAY)
    assert last(result, "z") == pytest.approx(136.4)


def test_nor_is_an_omega_that_is_called_a_tendency_of_pressure():
    with pytest.raises(tw.BadInput, match="`omega` may be the vertical"):
        tw.trace(tw.rk4, with_vertical("omega", standard_name="tendency_of_air_pressure"), **HOUR)


def test_nor_one_in_the_winds_own_strange_units():
    with pytest.raises(tw.BadInput, match="`rise` may be the vertical"):
        tw.trace(tw.rk4, box(u=(1.0, "1"), v=(1.0, "1"), rise=(1.0, "1")).drop_vars("w"), **DAY)


def test_a_scalar_without_units_that_the_job_reads_is_no_wind():
    assert last(tw.trace(tw.rk4, globe(salt=(35.0, "")), scalars=["salt"], **HOUR), "z") == 500


def test_the_vertical_current_of_mom_is_found(tmp_path):
    sea = box().rename(w="wt", z="st_ocean")
    sea.st_ocean.attrs["positive"], sea.wt.attrs["long_name"] = "down", "dia-surface velocity T-points"
    sea.to_netcdf(tmp_path / "a.nc")
    for form in (sea, tmp_path / "a.nc"):
        assert abs(last(tw.trace(tw.rk4, form, **DAY | {"z": 500}), "z") - 500) == pytest.approx(86.4)


@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
def test_a_job_file_needs_neither_source_nor_wind_and_is_told_the_line_to_add(tmp_path, name):
    def describe(field, line="", expect=0):
        if name == "a.zarr":
            field.to_zarr(tmp_path / name, mode="w", zarr_format=2)
        else:
            field.to_netcdf(tmp_path / name)
        (tmp_path / "job.toml").write_text(f'[field]\nfiles = ["{name}"]\n{line}\n')
        return tidewright("describe", tmp_path / "job.toml", expect=expect)

    assert "wind: u, v, w, by their customary names" in describe(box()).stdout
    line = re.search(r"wind = \[.*?\]", describe(box().rename(w='my "lift"'), expect=2).stderr)[0]
    assert tomllib.loads(line) == {"wind": ["u", "v", 'my "lift"']}
    assert 'wind: u, v, my "lift", by [field] wind' in describe(box().rename(w='my "lift"'), line).stdout


def test_large_variables_that_the_job_does_not_read_are_never_fetched():
    class Untouchable(xr.backends.BackendArray):
        shape, dtype = box().u.shape, box().u.dtype

        def __getitem__(self, key):
            raise AssertionError("it was fetched")

    lazy = xr.Variable(box().u.dims, xr.core.indexing.LazilyIndexedArray(Untouchable()), {"units": "K"})
    assert last(tw.trace(tw.rk4, box().assign(temperature=lazy), **DAY), "z") == pytest.approx(136.4)


def test_on_trust_a_lost_file_of_the_vertical_wind_leaves_a_sound_field_of_two(tmp_path):
    def files(folder, names):
        (tmp_path / folder).mkdir()
        for name in names:
            box()[[name]].to_netcdf(tmp_path / folder / f"{name}.nc")
        (tmp_path / folder / "w.nc").unlink(missing_ok=True)
        return {path.name: path.read_bytes() for path in (tmp_path / folder).iterdir()}

    assert files("lost", "uvw") == files("sound", "uv")
    with pytest.raises(tw.BadInput, match="w.nc is missing"):
        tw.trace(tw.rk4, f"{tmp_path}/lost/{{u,v,w}}.nc", **DAY)
