"""Which way a wind points is taken from CF's attributes, a listed phrase, a known producer or a key, and never guessed."""

import re
import shutil
import subprocess
import tomllib

import eccodes
import numpy as np
import pytest
import xarray as xr
from harness import tidewright
from ocean_files import a_grid, error_km, patch, saved, traced, write_job
from test_ocean import A_GRID_KM, IN_PATCH, axis, refused
from test_ocean_maps import LAMBERT, SPHERE, lambert, on_map

import tidewright as tw

SEED, RISE = [[2, 2, 50]], 25.92  # in ten days


def sea(name="w", levels="level", axis_way="down", sign=1, **said):
    """An A-grid whose water rises, if w is positive upward and `sign` is 1."""
    on, ones = (levels, "lat", "lon"), np.ones((6, 5, 5))
    axes = [
        axis(levels, np.arange(6) * 20, positive=axis_way),
        axis("lat", range(5), "degrees_north"),
        axis("lon", range(5), "degrees_east"),
    ]
    winds = {"u": (on, 0 * ones, {"units": "m/s"}), "v": (on, 0 * ones, {"units": "m/s"})}
    return xr.Dataset(winds | {name: (on, sign * 3e-5 * ones, {"units": "m/s"} | said)}, {a[0]: a for a in axes})


def field_of(folder, data):
    return saved(folder, data) | {"wind": list(data.data_vars)}


def last_z(folder, field):
    return traced(write_job(folder, field, SEED))[-1, 4]


def lines_offered(folder, field, seeds=SEED):
    message = tidewright("reference", write_job(folder, field, seeds), expect=2).stderr
    return [tomllib.loads(line) for line in re.findall(r'\[field\] (\w+ = "[^"]*")', message)]


def decided(folder, field, seeds=SEED):
    return tidewright("describe", write_job(folder, field, seeds)).stdout


@pytest.mark.parametrize(
    ("said", "evidence"),
    [
        ({"positive": "UP", "long_name": "any words at all"}, "its `positive`"),
        ({"standard_name": "upward_sea_water_velocity", "comment": "any words at all"}, "its standard_name"),
        ({"long_name": "Vertical velocity, positive up (model output)"}, "its long_name"),
        ({"long_name": "vertical velocity", "comment": "positive up"}, "its comment"),
    ],
)
def test_a_file_says_that_w_is_upward(tmp_path, said, evidence):
    assert last_z(tmp_path, field := field_of(tmp_path, sea(**said))) == pytest.approx(50 - RISE)
    assert f"direction of w: upward, by {evidence}" in decided(tmp_path, field)


@pytest.mark.parametrize(
    ("producer", "data"),
    [
        ("MOM", lambda: sea("wt", "st_ocean", long_name="dia-surface velocity T-points")),
        ("POP", lambda: sea("WVEL", "z_t", long_name="Vertical Velocity")),
        (
            "ROMS",
            lambda: (
                sea(long_name="vertical momentum component")
                .rename(u="u_eastward", v="v_northward")
                .assign_attrs(type="ROMS/TOMS history file")
            ),
        ),
        ("NEMO", lambda: sea("vovecrtz", "deptht", long_name="Vertical Velocity")),
        ("MITgcm", lambda: sea("WVEL").assign_attrs(MITgcm_version="checkpoint68")),
        ("HYCOM", lambda: sea("w_velocity").assign_attrs(source="HYCOM archive file")),
    ],
)
def test_a_known_producers_w_needs_no_key(tmp_path, producer, data):
    assert last_z(tmp_path, field := field_of(tmp_path, data())) == pytest.approx(50 - RISE)
    shown = decided(tmp_path, field)
    assert f"producer: {producer}, by the " in shown
    assert f"upward, by the convention of {producer}" in shown


def test_a_producers_convention_does_not_speak_for_a_variable_of_ones_own(tmp_path):
    data = positive_down(sea("sinking", "z_t", sign=-1), "sinking")
    assert last_z(tmp_path, field_of(tmp_path, data)) == pytest.approx(50 - RISE)


def masked_by_depth(data):
    """xarray hands on the depths' `positive`."""
    return data.assign(WVEL=(data.WVEL * (data.z_t < 500)).assign_attrs(units="m/s"))


def positive_down(data, name="w"):
    data[name].attrs["positive"] = "down"
    return data


IN_DOUBT = {
    "undescribed against depth": lambda sign: sea(sign=sign),
    "POP's words alone": lambda sign: sea("WVEL", sign=sign, long_name="Vertical Velocity"),
    "a model named in prose": lambda sign: sea(sign=sign).assign_attrs(
        title="Compared with ROMS", source="like MITgcm"
    ),
    "not the producer's own": lambda sign: sea("w_mine", "z_t", sign=sign),
    "a producer's, described anew": lambda sign: sea("WVEL", "z_t", sign=sign, comment="times -1"),
    "unlisted words against height": lambda sign: sea(axis_way="up", sign=sign, long_name="rate of descent"),
    "another attribute": lambda sign: sea(axis_way="up", sign=sign, sign_convention="w is positive downward"),
    "its name": lambda sign: sea("w_down", axis_way="up", sign=sign),
    "a phrase taken back": lambda sign: sea(sign=sign, long_name="upward velocity", comment="sign reversed"),
    "CF against a phrase": lambda sign: sea(sign=sign, standard_name="upward_air_velocity", comment="positive down"),
    "CF against its producer": lambda sign: masked_by_depth(sea("WVEL", "z_t", sign=sign)),
    "CF against CF": lambda sign: positive_down(sea(sign=sign, standard_name="upward_air_velocity")),
}


@pytest.mark.parametrize("case", IN_DOUBT)
def test_the_line_that_is_offered_settles_a_w_in_doubt(tmp_path, case):
    for sign, line in ((1, 0), (-1, 1)):
        data = IN_DOUBT[case](sign)
        field = field_of(tmp_path, data)
        lines = lines_offered(tmp_path, field)
        assert lines == [{"w_positive": "up"}, {"w_positive": "down"}]
        is_height = data[data.u.dims[0]].positive == "up"
        assert last_z(tmp_path, field | lines[line]) == pytest.approx(50 + (RISE if is_height else -RISE))


@pytest.mark.parametrize("said", [{}, {"long_name": "z-wind component"}])
def test_an_undescribed_w_on_heights_is_upward(tmp_path, said):
    assert last_z(tmp_path, field_of(tmp_path, sea(axis_way="up", **said))) == pytest.approx(50 + RISE)


@pytest.mark.parametrize(
    ("name", "levels", "said"),
    [("WVEL", "z_t", {}), ("wo", "z_l", {}), ("wo", "z", {}), ("w", "z", {"positive": "up"})],
)
def test_depths_that_are_only_called_z_are_not_taken_for_heights(tmp_path, name, levels, said):
    data = sea(name, levels, **said)
    del data[levels].attrs["positive"]
    assert lines_offered(tmp_path, field := field_of(tmp_path, data)) == [{"z_positive": "up"}, {"z_positive": "down"}]
    assert last_z(tmp_path, field | {"z_positive": "up"}) == pytest.approx(50 + RISE)
    field["z_positive"] = "down"
    if (name, levels) == ("wo", "z"):  # no producer vouches for it
        field |= lines_offered(tmp_path, field)[0]
    assert last_z(tmp_path, field) == pytest.approx(50 - RISE)


def test_a_bare_w_on_a_bare_z_needs_the_key(tmp_path):
    """Depths with an upward w, if neither says so, are heights with an upward w."""
    files = []
    for way in ("down", "up"):
        data = sea(levels="z", axis_way=way)
        del data.z.attrs["positive"]
        files.append(bytes(data.to_netcdf(format="NETCDF3_64BIT")))
    assert files[0] == files[1]
    heights, _ = lines_offered(tmp_path, field := field_of(tmp_path, data), [[2, 2, 50]])
    assert last_z(tmp_path, field | heights) == pytest.approx(50 + RISE)


def test_negative_depths_are_told_the_key_that_makes_them_heights(tmp_path):
    data = sea(standard_name="upward_sea_water_velocity")
    field, seeds = (
        field_of(tmp_path, data.assign_coords(level=axis("level", -data.level, positive="down"))),
        [[2, 2, -50]],
    )
    (line,) = lines_offered(tmp_path, field, seeds)
    assert traced(write_job(tmp_path, field | line, seeds))[-1, 4] == pytest.approx(RISE - 50)


def test_the_key_in_python():
    run = {"lon": 2, "lat": 2, "z": 50, "runtime": "10d", "step": "1d", "wind": ["u", "v", "w"], "progress": False}
    with pytest.raises(tw.BadInput, match='set w_positive="up"'):
        tw.trace(tw.rk4, sea(), **run)
    assert tw.trace(tw.rk4, sea(), w_positive="up", **run).z[0, -1] == pytest.approx(50 - RISE)


def test_the_key_overrules_all_files_or_none(tmp_path):
    def write(*days):
        for day, data in zip((0, 10), days, strict=True):
            data.expand_dims("time").assign_coords(time=axis("time", [day], "days since 1970-01-01")).to_netcdf(
                tmp_path / f"{day}.nc"
            )
        return {"files": ["*.nc"], "wind": ["u", "v", "w"], "w_positive": "up"}

    assert last_z(tmp_path, write(positive_down(sea()), positive_down(sea()))) == pytest.approx(50 - RISE)
    refused(tmp_path, write(sea(), positive_down(sea(sign=-1))), "contradicts only one", seeds=SEED)


def test_the_key_needs_a_vertical_wind(tmp_path):
    refused(tmp_path, saved(tmp_path, sea()) | {"w_positive": "up"}, "no vertical component", seeds=SEED)


@pytest.mark.parametrize(
    ("names", "marks"), [(["UVEL", "VVEL"], {"grid_loc": "3221"}), (["U10", "V10"], {"MemoryOrder": "XY "})]
)
def test_a_known_producers_winds_follow_its_grid(tmp_path, names, marks):
    data = a_grid(patch, 80, 70, True).rename(dict(zip("uv", names, strict=True)))
    for name in names:
        data[name].attrs = {"units": "m/s"} | marks
    assert error_km(tmp_path, field := saved(tmp_path, data) | {"wind": names}, IN_PATCH) < A_GRID_KM
    assert "horizontal wind: along the grid, by the convention of" in decided(tmp_path, field, IN_PATCH)
    # It may have been regridded since.
    assert {"wind_along": "grid"} in lines_offered(
        tmp_path, field | saved(tmp_path, data.assign_attrs(CDO="2.4.0")), IN_PATCH
    )


@pytest.mark.parametrize(
    ("names", "marks"), [(["UVEL", "VVEL"], {"grid_loc": "3221"}), (["U10", "V10"], {"MemoryOrder": "XY "})]
)
def test_such_winds_on_longitudes_and_latitudes_may_not_have_been_turned(tmp_path, names, marks):
    data = sea().drop_vars("w").rename(dict(zip("uv", names, strict=True)))
    for name in names:
        data[name].attrs.update(marks)
    lines = lines_offered(tmp_path, field := field_of(tmp_path, data))
    assert lines == [{"wind_along": "east and north"}]
    assert last_z(tmp_path, field | lines[0]) == 50
    for name, way in zip(names, ("eastward", "northward"), strict=True):
        data[name].attrs["standard_name"] = f"{way}_wind"
    assert last_z(tmp_path, field_of(tmp_path, data)) == 50


def test_a_standard_name_may_not_silently_turn_a_producers_winds(tmp_path):
    for is_along_grid, line in ((False, 0), (True, 1)):
        data = a_grid(patch, 80, 70, is_along_grid).rename(u="U10", v="V10")
        for name, way in (("U10", "eastward"), ("V10", "northward")):
            data[name].attrs = {"units": "m/s", "MemoryOrder": "XY ", "standard_name": f"{way}_wind"}
        lines = lines_offered(tmp_path, field := saved(tmp_path, data) | {"wind": ["U10", "V10"]}, IN_PATCH)
        assert error_km(tmp_path, field | lines[line], IN_PATCH) < A_GRID_KM


def labelled(data, form):
    for name, way in zip("uv", "xy", strict=True):
        data[name].attrs["standard_name"] = form.format(way)
    return data


REMAPPED = {"history": "cdo remapbil,r360x180 a.nc b.nc"}
REGRIDDED = {
    "ROMS": lambda data: data.assign_attrs(type="ROMS/TOMS history file"),
    "NEMO": lambda data: data.rename(level="deptht", u="uo", v="vo"),
    "MOM": lambda data: data.rename(level="st_ocean").assign_attrs(REMAPPED),
    "CMIP's by CDO": lambda data: labelled(data, "sea_water_{}_velocity").assign_attrs(REMAPPED),
    "by xESMF": lambda data: labelled(data, "{}_wind").assign_attrs(regrid_method="bilinear"),
}


@pytest.mark.parametrize("case", REGRIDDED)
def test_winds_that_keep_a_sign_of_the_grid_that_they_left_may_not_have_been_turned(tmp_path, case):
    field = field_of(tmp_path, REGRIDDED[case](sea().drop_vars("w")))
    assert lines_offered(tmp_path, field) == [{"wind_along": "east and north"}]
    assert last_z(tmp_path, field | {"wind_along": "east and north"}) == 50


def test_regridding_alone_is_no_such_sign_and_nor_is_an_x_wind(tmp_path):
    for data in (sea().assign_attrs(REMAPPED, institution="European Centre for Medium"), labelled(sea(), "{}_wind")):
        assert last_z(tmp_path, field_of(tmp_path, data.drop_vars("w"))) == 50


def as_cdo_names_them(data, **more):
    for name, way in (("u", "eastward"), ("v", "northward")):
        data[name].attrs.update(standard_name=f"{way}_wind", **more)
    return data.assign_attrs(CDO="Climate Data Operators version 2.4.0")


def test_cdos_eastward_wind_on_a_map_may_lie_along_it(tmp_path):
    seeds, data = [[10.0, 45.0]], on_map(lambert, LAMBERT | SPHERE)
    sound = traced(write_job(tmp_path, saved(tmp_path, data), seeds))
    assert len(sound) > 1
    field = saved(tmp_path, as_cdo_names_them(data))
    assert lines_offered(tmp_path, field, seeds) == [{"wind_along": "east and north"}, {"wind_along": "grid"}]
    np.testing.assert_array_equal(traced(write_job(tmp_path, field | {"wind_along": "grid"}, seeds)), sound)


def test_on_a_curvilinear_grid_only_what_cdo_read_from_grib_is_in_doubt(tmp_path):
    assert error_km(tmp_path, saved(tmp_path, as_cdo_names_them(a_grid(patch, 80, 70, False))), IN_PATCH) < A_GRID_KM
    field = saved(tmp_path, as_cdo_names_them(a_grid(patch, 80, 70, True), param="2.2.0"))
    assert error_km(tmp_path, field | lines_offered(tmp_path, field, IN_PATCH)[1], IN_PATCH) < A_GRID_KM


@pytest.mark.skipif(not shutil.which("cdo"), reason="CDO is not installed")
def test_on_trust_winds_that_cdo_regridded_from_a_map(tmp_path):
    """Whether or not they lay along the map, the bytes are the same."""
    (tmp_path / "grid").write_text(
        "gridtype = lonlat\nxsize = 5\nysize = 5\nxfirst = 252\nxinc = 1\nyfirst = 33\nyinc = 1\n"
    )
    lambert_keys = {
        "Nx": 20,
        "Ny": 20,
        "latitudeOfFirstGridPointInDegrees": 30,
        "longitudeOfFirstGridPointInDegrees": 250,
    }
    lambert_keys |= {"LaDInDegrees": 38.5, "LoVInDegrees": 262.5, "Latin1InDegrees": 38.5, "Latin2InDegrees": 38.5}
    lambert_keys |= {"DxInMetres": 60_000, "DyInMetres": 60_000, "jScansPositively": 1, "shapeOfTheEarth": 6}
    sources, regridded = [], []
    for flag in (0, 1):
        with (tmp_path / "map.grib2").open("wb") as file:
            for name, speed in (("u", 10.0), ("v", 2.0)):
                message = eccodes.codes_grib_new_from_samples("regular_ll_pl_grib2")
                for key, value in ({"gridDefinitionTemplateNumber": 30} | lambert_keys | {"shortName": name}).items():
                    eccodes.codes_set(message, key, value)
                eccodes.codes_set(message, "resolutionAndComponentFlags", 48 + 8 * flag)
                eccodes.codes_set_values(message, speed + np.linspace(0, 1, 400))
                assert eccodes.codes_get(message, "uvRelativeToGrid") == flag
                eccodes.codes_write(message, file)
                eccodes.codes_release(message)
        subprocess.run(
            ["cdo", "-s", "--no_history", "-f", "nc", "remapbil,grid", "map.grib2", "out.nc"], cwd=tmp_path, check=True
        )
        sources.append((tmp_path / "map.grib2").read_bytes())
        regridded.append((tmp_path / "out.nc").read_bytes())
    assert sources[0] != sources[1]
    assert regridded[0] == regridded[1]
    assert np.isfinite(xr.load_dataset(tmp_path / "out.nc").u).all()


@pytest.mark.parametrize(
    ("words", "sign"),
    [
        ("vertical velocity, positive up", -1),
        ("w (+ve up)", -1),
        ("Upwelling velocity", -1),
        ("w, positive upward (downward is negative)", -1),
        ("upward velocity (negative = down)", -1),
        ("upwelling/downwelling, up positive", None),
        ("w (-ve up)", 1),
        ("w-velocity, positive-down", 1),
        ("w, integrated from the bottom up", None),
        ("upward or downward velocity", None),
        ("upward velocity, positive down", None),
        ("vertical velocity in the Benguela upwelling system", None),
        ("vertical velocity, upwelling test case", None),
        ("vertical velocity of the Benguela upwelling", None),
        ("w, positive into the ocean, upwelling run", None),
        ("upward velocity; negative values indicate downwelling", -1),
        ("Vertical velocity (upward, negative for sinking)", -1),
        ("upward velocity in the downwelling experiment", -1),
        ("upward velocity under coastal downwelling", None),
        ('vertical velocity (positive "up")', -1),
        ("vertical velocity (up)", -1),
        ("vertical velocity (- = up)", 1),
        ("vertical velocity (\u2212: down)", -1),
        ("vertical velocity (+ down, - up)", 1),
        ("vertical velocity (up +, down -)", -1),
        ("vertical velocity - upward", None),
        ("upward velocity (-)", None),
        ("upward velocity (negative values mean sinking)", -1),
        ("vertical velocity (+/- = up/down)", None),
        ("vertical velocity:- upward", None),
        ("vertical velocity of descent positive up", None),
        ("vertical velocity, down (-)", None),
        ("vertical velocity during the ascent", None),
        ("vertical velocity (>0 up)", -1),
        ("vertical velocity (m/s up)", None),
        ("vertical velocity, positive towards the surface", None),
        ("vertical velocity, positive along z", None),
        ("Eulerian + bolus vertical velocity after spin-up, up to 1 km", None),
        ("vertical velocity (positive for ascent)", None),
        ("vertical velocity (+ updraft, - downdraft)", None),
        ("vertical velocity (resolved + updraft)", None),
        ("vertical velocity (resolved + subsidence)", None),
        ("vertical velocity, integrated upward from the floor", None),
        ("upward velocity multiplied by -1", None),
        ("vertical velocity (down/up: +/-)", None),
        ("vertical velocity: - downward", None),
    ],
)
def test_free_text_is_read_rightly_or_not_at_all(tmp_path, words, sign):
    """`sign` is 1 if w may be taken as downward, -1 if as upward, and None if as neither."""
    field = field_of(tmp_path, sea(long_name=words))
    refusal = tidewright("describe", write_job(tmp_path, field, SEED), expect=None).stderr
    if "w_positive" not in refusal:
        assert sign is not None and last_z(tmp_path, field) == pytest.approx(50 + sign * RISE)
