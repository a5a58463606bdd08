"""Hybrid levels in the forms that models write them, and the ground."""

import functools
import re
import subprocess
import tomllib

import eccodes
import model_levels as model
import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import xarray as xr
from harness import Reference, shared_path, tidewright
from model_levels import AP, B, HALF_AP, HALF_B, NOMINAL_HPA, VALUES, records, write, write_job

NUMBERS, UP = np.arange(1, 9), slice(None, None, -1)
CAM = [("hyam", ["lev"], AP / 1e5, None), ("hybm", ["lev"], B, None), ("P0", [], 1e5, "Pa")]
GFDL = [("pk", ["phalf"], HALF_AP, "pascal"), ("bk", ["phalf"], HALF_B, "none")]
ECHAM = [("hyam", ["nhym"], AP, "Pa"), ("hybm", ["nhym"], B, "1"), ("aps", ["time", "lat", "lon"], VALUES["ps"], "Pa")]
TERMS = "a: hyam b: hybm p0: P0 ps: ps"


@functools.cache
def truth():
    return np.array([model.trace(np.array(seed)) for seed in model.SEEDS])


def assert_true(job, *arguments):
    ends = records(job, *arguments).groupby("trajectory").last()[["lon", "lat", "z"]].values
    assert (np.abs(ends - truth()).max(axis=0) < [1e-5, 1e-5, 0.1]).all()


def refused(job, *words):
    message = tidewright("reference", job, expect=2).stderr
    assert all(word in message for word in words), message


def advised(job, key, value=None):
    """The line of TOML for that key which the job's refusal prints."""
    message = tidewright("describe", job, expect=2).stderr
    lines = [tomllib.loads(line) for line in re.findall(rf'\[field\] ({key} = (?:"[^"]*"|true))', message)]
    lines = [line for line in lines if value in (None, line[key])]
    assert len(lines) == 1, message
    return lines[0]


def made_by(path, **attributes):
    with model.netCDF4.Dataset(path, "a") as file:
        file.setncatts(attributes)


def echam(path):
    write(path, NUMBERS, "uvw", slice(1, None), ECHAM, formula_terms="ap: hyam b: hybm ps: aps")
    made_by(path, source="ECHAM6")


def cfgrib(path):
    write(path, NUMBERS, long_name="hybrid level", GRIB_pv=np.append(HALF_AP, HALF_B))
    made_by(path, GRIB_centre="ecmf")


def cesm(path):
    def bounds(half):
        return np.column_stack([half[1:], half[:-1]])[UP]

    arrays = [("a_bnds", ["lev", "nb"], bounds(HALF_AP / 1e5), None), ("b_bnds", ["lev", "nb"], bounds(HALF_B), None)]
    arrays += [("p0", [], 1e5, "Pa"), ("lev_bnds", ["lev", "nb"], -bounds(HALF_AP / 100 + HALF_B * 1000), "hPa")]
    write(path, -NOMINAL_HPA, levels=UP, arrays=arrays, units="hPa", standard_name="alevel", bounds="lev_bnds")
    with model.netCDF4.Dataset(path, "a") as file:
        file["lev_bnds"].formula_terms = "p0: p0 a: a_bnds b: b_bnds ps: ps"


def cmip(path):
    for name in "uvw":
        model.write_cf(path.with_stem(name), names=(name, "ps"))


def gfdl_in_part(path):
    halves = ("phalf", ["phalf"], HALF_AP / 100 + HALF_B * 1000, "hPa")
    write(path, NOMINAL_HPA, levels=slice(1, None), arrays=[*GFDL, halves], units="hPa", long_name="ref full pressure level")


FORMS = {
    "cf": model.write_cf,
    "cmip": cmip,
    "cesm": cesm,
    "cam": lambda path: write(path, NOMINAL_HPA, arrays=CAM, units="hPa", formula_terms=TERMS),
    "cam without terms": lambda path: write(path, NOMINAL_HPA, arrays=CAM, units="hPa"),
    "ncar": lambda path: write(path, NOMINAL_HPA, arrays=CAM, A_var="hyam", B_var="hybm", P0_var="P0", PS_var="ps"),
    "echam": echam,
    "gfdl": lambda path: write(path, NOMINAL_HPA, levels=UP, arrays=GFDL, units="hPa", long_name="ref full pressure level"),
    "gfdl in part": gfdl_in_part,
    "cfgrib": cfgrib,
}


@pytest.mark.parametrize("form", FORMS)
def test_coefficients_are_found(tmp_path, form):
    FORMS[form](tmp_path / "a.nc")
    assert_true(write_job(tmp_path))


def test_a_surface_pressure_may_keep_the_names_of_its_logarithm(tmp_path):
    model.write_cf(tmp_path / "a.nc", names="uvw")
    ps = VALUES["ps"].astype("f8")

    def write_ground(file, name, values, units, hours=slice(None)):
        write(tmp_path / file, NUMBERS, [], arrays=[(name, ["time", "lat", "lon"], values, units)])
        ground = xr.load_dataset(tmp_path / file).isel(time=hours)
        ground[name].attrs["long_name"] = "Logarithm of surface pressure"
        ground.to_netcdf(tmp_path / file)

    for name, values, units in [("sp", ps, "Pa"), ("lnsp", ps / 100, "hPa"), ("sp", np.log(ps), "Pa")]:
        write_ground("b.nc", name, values, units)
        assert_true(write_job(tmp_path))
    write_ground("b.nc", "lnsp", ps, "~")
    refused(write_job(tmp_path), "b.nc", "[field.units]")
    write_ground("b.nc", "sp", ps, "Pa", slice(1))
    write_ground("c.nc", "sp", np.log(ps), "Pa", slice(1, None))
    refused(write_job(tmp_path), "c.nc", "logarithm")


@pytest.mark.parametrize(
    ("name", "of_pascals", "units"),
    [
        ("lnsp", lambda ps: np.log(ps / 100), "hPa"),
        ("lnsp", np.log10, "1"),
        ("sp", np.log, "Pa"),
        ("sp", np.log, "hPa"),
        ("sp", lambda ps: ps / 100, "Pa"),
        ("sp", lambda ps: ps, "hPa"),
    ],
)
def test_an_absurd_surface_pressure_is_refused(tmp_path, name, of_pascals, units):
    def write_ground(values, units):
        write(tmp_path / "b.nc", NUMBERS, [], arrays=[(name, ["time", "lat", "lon"], values, units)])

    model.write_cf(tmp_path / "a.nc", names="uvw")
    write_ground(of_pascals(VALUES["ps"].astype("f8")), units)
    message = tidewright("describe", write_job(tmp_path), expect=2).stderr
    assert all(word in message for word in ("b.nc", f'"{name}"', "logarithm", "[field.units]")), message
    tidewright("describe", write_job(tmp_path, field={"radius": 3_389_500}))
    holed = VALUES["ps"].copy()
    holed[:, 0] = 1
    write_ground(holed, "Pa")
    assert_true(write_job(tmp_path))


@pytest.mark.parametrize(("start", "end", "step"), [("01", "05", "10min"), ("05", "04", "-10min")])
def test_a_large_store_of_surface_pressure_is_pinned_at_the_times_of_the_wind(tmp_path, start, end, step):
    model.write_cf(tmp_path / "a.nc")
    whole, options = xr.load_dataset(tmp_path / "a.nc", decode_times=False), {"consolidated": False, "zarr_format": 2}
    whole.drop_vars("ps").to_zarr(tmp_path / "a.zarr", **options)
    ground = whole[["ps"]].drop_encoding().reindex(time=np.arange(4200) / 4)
    ground.to_zarr(tmp_path / "b.zarr", encoding={"ps": {"chunks": (1, 16, 21)}}, write_empty_chunks=False, **options)
    time = {"start": f"2020-01-01T{start}:00:00Z", "end": f"2020-01-01T{end}:00:00Z", "step": step}
    expected = Reference(write_job(tmp_path, time=time)).digest
    assert Reference(write_job(tmp_path, time=time, field={"source": "zarr", "files": ["*.zarr"]})).digest == expected


def test_level_numbers_need_a_table(tmp_path):
    write(tmp_path / "a.nc", NUMBERS, "uvw", slice(1, None), long_name="model_level_number")
    made_by(tmp_path / "a.nc", history="2022-12-05 GMT by grib_to_netcdf-2.25.1: /opt/ecmwf/mars-client/bin/grib_to_netcdf")
    job = write_job(tmp_path)
    refused(job, "a.nc", "half_levels")
    rows = [f"{n},{a},{b}\n" for n, (a, b) in enumerate(zip(HALF_AP, HALF_B, strict=True))]
    job = write_job(tmp_path, field={"half_levels": "half.csv"})
    for wrong in (rows[1:], rows[:-1]):
        (tmp_path / "half.csv").write_text("n,a [Pa],b\n" + "".join(wrong))
        refused(job, "field.half_levels", "half.csv")
    (tmp_path / "half.csv").write_text("n,a [Pa],b\n" + "".join(rows))
    refused(job, "a.nc", "surface_pressure")
    lnsp = np.log(VALUES["ps"].astype("f8"))[:, None]
    write(tmp_path / "b.nc", [1], ["lnsp"], values={"lnsp": lnsp}, long_name="model_level_number")
    assert_true(job)
    assert tw.reference(job, {"particles.seed": 1}).z.notnull().all(), "Python's copy of the job finds the table"


@pytest.mark.parametrize(
    ("arrays", "attributes", "word"),
    [
        (CAM[:2], {"formula_terms": TERMS}, "P0"),
        (CAM, {"formula_terms": "ap: hyam b: hybm ps: ps"}, "should be a pressure"),
        (CAM, {"formula_terms": "a: hyam b: hybm orog: ps"}, "no surface pressure"),
        ([(name, along, np.flip(value), units) for name, along, value, units in CAM], {"formula_terms": TERMS}, "labelled"),
        (CAM, {"standard_name": "air_pressure"}, 'levels = "hybrid"'),
        ([], {"standard_name": "alevel"}, "lacks their coefficients"),
    ],
)
def test_levels_in_doubt_are_refused(tmp_path, arrays, attributes, word):
    write(tmp_path / "a.nc", NOMINAL_HPA, arrays=arrays, units="hPa", **attributes)
    refused(write_job(tmp_path), "a.nc", word, "half_levels")


def numbered(path, first, table, stored, kind="full", centre=None, rows=None, **attributes):
    """All levels but the top one. Their numbers, their table and their values each begin at the "top" or the "ground"."""
    way = {"top": np.s_[:], "ground": UP}
    ap, b, half_ap, half_b = (values[way[table]] for values in (AP, B, HALF_AP, HALF_B))
    arrays = {
        "full": [("hyam", ["rows"], ap, "Pa"), ("hybm", ["rows"], b, "1")],
        "half": [("hyai", ["rows"], half_ap, "Pa"), ("hybi", ["rows"], half_b, "1")],
        "own": [("hybm", ["lev"], B[1:][way[stored]], "1")],
        "iris": [("level_pressure", ["lev"], AP[1:][way[stored]], "Pa"), ("sigma", ["lev"], B[1:][way[stored]], "1")],
    }.get(kind, []) + ([] if rows is None else [("rows", ["rows"], rows, None)])
    attributes |= {"GRIB_pv": np.append(half_ap, half_b)} if kind == "pv" else {}
    write(path, NUMBERS[way[first]], levels=np.arange(1, 8)[way[stored]], arrays=arrays, long_name="hybrid level", **attributes)
    made_by(path, **centre or {})


CDO_ECMWF = {"institution": "European Centre for Medium-Range Weather Forecasts"}
CDO_NCEP = {"institution": "National Centers for Environmental Prediction"}
INVERTED = {"history": "Wed Jan 06: cdo -s invertlev a.nc b.nc"}
TWICE = {"history": "Wed Jan 06: cdo invertlev -invertlev a.nc b_invertlev.nc"}
MERGED = {"history": "Wed Jan 06: cdo merge -invertlev u.nc -invertlev v.nc a.nc"}
FALLING = np.arange(9, 0, -1)
NUMBERINGS = {
    "ecmwf by cdo": ("top", "top", "top", {"positive": "down", "centre": CDO_ECMWF}),
    "only the levels turned": ("top", "top", "ground", {"positive": "down", "centre": CDO_ECMWF}),
    "ncep by cdo": ("ground", "ground", "ground", {"positive": "down", "centre": CDO_NCEP}),
    "ncep, top first": ("ground", "ground", "top", {"positive": "up", "centre": CDO_NCEP}),
}
UNSAID = "neither a coefficient along them nor a known producer"
IN_DOUBT = {
    "unsaid": ("top", "top", "top", {}, UNSAID),
    "only said to be down": ("top", "top", "ground", {"positive": "down"}, UNSAID),
    "only said to be up": ("ground", "ground", "ground", {"positive": "up"}, UNSAID),
    "from the ground, unsaid": ("ground", "ground", "top", {}, UNSAID),
    "from the ground by cdo": ("ground", "ground", "top", {"positive": "down"}, UNSAID),
    "inverted, with no history": ("ground", "top", "top", {"positive": "down"}, UNSAID),
    "cdo invertlev": ("top", "ground", "ground", {"positive": "down", "centre": INVERTED}, "history"),
    "inverted twice": ("top", "top", "top", {"positive": "down", "centre": CDO_ECMWF | TWICE}, "history"),
    "inverted while merged, and back": ("top", "top", "top", {"centre": {"history": INVERTED["history"] + "\n" + MERGED["history"]}}, "history"),
    "and sorted again": ("top", "ground", "top", {"positive": "down", "centre": CDO_ECMWF}, "institution"),
    "ecmwf from the ground": ("ground", "ground", "top", {"positive": "up", "centre": CDO_ECMWF}, "institution"),
    "ncep from the top": ("top", "top", "top", {"positive": "down", "centre": CDO_NCEP}, "institution"),
    "ncep inverted": ("ground", "top", "top", {"positive": "down", "centre": CDO_NCEP | INVERTED}, "institution"),
    "inverted while merged": ("ground", "top", "top", {"positive": "down", "centre": CDO_NCEP | MERGED}, "institution"),
    "up against the table": ("ground", "top", "ground", {"positive": "up", "centre": CDO_ECMWF}, "`positive`"),
}


@pytest.mark.parametrize("kind", ["full", "half", "pv"])
@pytest.mark.parametrize("case", NUMBERINGS)
def test_a_known_producer_says_where_level_one_is(tmp_path, case, kind):
    *ends, options = NUMBERINGS[case]
    numbered(tmp_path / "a.nc", *ends, kind, **options)
    assert_true(job := write_job(tmp_path))
    assert re.search(rf"level 1: at the {ends[0]}, by (ECMWF|NCEP)", tidewright("describe", job).stdout)


@pytest.mark.parametrize("kind", ["full", "half", "pv"])
@pytest.mark.parametrize("case", IN_DOUBT)
def test_without_evidence_or_against_it_the_job_must_say_where_level_one_is(tmp_path, case, kind):
    first, table, stored, options, sign = IN_DOUBT[case]
    numbered(tmp_path / "a.nc", first, table, stored, kind, **options)
    refused(write_job(tmp_path), "a.nc", sign)
    assert_true(write_job(tmp_path, field=advised(write_job(tmp_path), "level_one", first)))
    assert_true(with_table(tmp_path, level_one=first))


def test_real_levels_that_cdo_has_inverted(tmp_path):
    folder = shared_path("data/atmosphere/era5_grib_flexpart")
    for source in sorted(folder.glob("EA*")):
        plain, inverted = (tmp_path / f"{kind}_{source.name}.nc" for kind in ("plain", "inverted"))
        subprocess.run(["cdo", "-s", "-f", "nc", "selname,u,v,sp", source, plain], check=True, capture_output=True)
        subprocess.run(["cdo", "-s", "invertlev", plain, inverted], check=True, capture_output=True)

    def settings(kind):
        return [f"--set=field.{each}" for each in ('source="netcdf"', f'files=["{tmp_path}/{kind}_*"]', 'wind=["u", "v"]')]

    job = folder / "job.toml"
    assert 'level_one = "top"' in tidewright("describe", job, *settings("inverted"), expect=2).stderr
    assert records(job, *settings("inverted"), '--set=field.level_one="top"').equals(records(job, *settings("plain")))


@pytest.mark.parametrize(("first", "table"), [("top", "ground"), ("ground", "top"), ("top", "top"), ("ground", "ground")])
def test_a_table_whose_rows_are_numbered_backward_is_in_doubt(tmp_path, first, table):
    numbered(tmp_path / "a.nc", first, table, table, "half", CDO_ECMWF if table == "top" else CDO_NCEP, FALLING)
    refused(write_job(tmp_path), '"rows"')
    assert_true(write_job(tmp_path, field=advised(write_job(tmp_path), "level_one", first)))


def test_on_trust_levels_that_were_numbered_again_and_still_name_their_centre(tmp_path):
    """Numbered from the ground by hand, they are a sound file of the wind that has its levels' values swapped."""
    options = {"long_name": "hybrid level", "GRIB_pv": np.append(HALF_AP, HALF_B)}
    write(tmp_path / "renumbered", NUMBERS[UP], levels=UP, **options)
    write(tmp_path / "sound", NUMBERS, values={name: VALUES[name][:, UP] for name in "uvw"}, **options)
    for name in ("renumbered", "sound"):
        made_by(tmp_path / name, GRIB_centre="ecmf")
    assert (tmp_path / "renumbered").read_bytes() == (tmp_path / "sound").read_bytes()
    assert_true(write_job(tmp_path, field={"files": ["renumbered"], "level_one": "ground"}))


def test_the_key_may_not_contradict_the_coefficients_that_are_used(tmp_path):
    write(tmp_path / "a.nc", NUMBERS, arrays=CAM, formula_terms=TERMS)
    assert_true(write_job(tmp_path))
    assert_true(write_job(tmp_path, field={"level_one": "top"}))
    refused(write_job(tmp_path, field={"level_one": "ground"}), "leave out [field] level_one")
    refused(write_job(tmp_path, field={"level_one": "bottom"}), "field.level_one", '"top" or "ground"')


def with_table(folder, **field):
    (folder / "half.csv").write_text("a,b\n" + "".join(f"{a},{b}\n" for a, b in zip(HALF_AP, HALF_B, strict=True)))
    return write_job(folder, field={"half_levels": "half.csv"} | field)


IRIS_ECMWF = {"centre": "European Centre for Medium Range Weather Forecasts"}
IRIS_NCEP = {"centre": "US National Weather Service, National Centres for Environmental Prediction"}


@pytest.mark.parametrize("stored", ["top", "ground"])
@pytest.mark.parametrize(
    ("first", "kind", "centre"), [("ground", "own", {}), ("top", "iris", IRIS_ECMWF), ("top", "iris", {}), ("ground", "iris", IRIS_NCEP)]
)
def test_the_jobs_table_is_counted_as_the_levels_own_coefficients_show(tmp_path, first, kind, centre, stored):
    numbered(tmp_path / "a.nc", first, first, stored, kind, centre, positive="up")
    assert_true(with_table(tmp_path))


@pytest.mark.parametrize(
    ("first", "table", "kind", "centre", "positive", "sign"),
    [
        ("ground", "top", None, {}, "up", "`positive`"),
        ("top", "top", None, IRIS_ECMWF, "up", "`positive`"),  # Iris's, without its sigma
        ("ground", "ground", "full", {}, "down", "hybm"),  # JMA's, by CDO
        ("ground", "ground", "half", CDO_NCEP, "down", "NCEP"),
        ("ground", "top", None, CDO_NCEP, "down", "institution"),
        ("top", "top", None, {"GRIB_centre": "kwbc"}, "down", "GRIB_centre"),  # numbered again by its user
        ("top", "ground", "pv", {}, "down", "pv"),  # inverted, by cfgrib
        ("ground", "ground", "iris", IRIS_ECMWF, "up", "sigma"),
        ("ground", "ground", "full", CDO_NCEP | MERGED, "down", "institution"),
        ("top", "ground", "full", MERGED, "down", "hybm"),
    ],
)
def test_the_jobs_table_is_not_turned_on_a_guess(tmp_path, first, table, kind, centre, positive, sign):
    numbered(tmp_path / "a.nc", first, table, first, kind, centre, positive=positive)
    refused(with_table(tmp_path), "a.nc", sign)
    assert_true(with_table(tmp_path, **advised(with_table(tmp_path), "level_one", first)))


def test_labels_that_may_be_heights_are_not_placed_in_the_jobs_table(tmp_path):
    write(tmp_path / "a.nc", NUMBERS[UP] - 0.5, long_name="model level", positive="up")
    refused(with_table(tmp_path), "number them from 1")


@pytest.mark.parametrize("source", ["grib", "netcdf"])
@pytest.mark.parametrize(("centre", "first"), [("ecmf", "top"), ("kwbc", "ground"), ("cwao", "ground")])
def test_a_pv_that_begins_at_the_ground(tmp_path, source, centre, first):
    """NCEP's does by itself, and ECMWF's after `cdo invertlev`."""
    field = {"source": source, "files": ["a.*"]}
    if source == "netcdf":  # as by cfgrib
        numbered(tmp_path / "a.nc", first, "ground", first, "pv", {"GRIB_centre": centre}, positive="down")
    else:
        write_grib(tmp_path / "a.grib", centre, NUMBERS if first == "top" else NUMBERS[UP], True)
    if centre != "kwbc":
        field |= advised(write_job(tmp_path, field=field), "level_one", first)
    assert_true(write_job(tmp_path, field=field))
    if centre == "kwbc":
        field |= advised(with_table(tmp_path, **field), "level_one", first)
    assert_true(with_table(tmp_path, **field))


def test_grib_from_the_ground_is_in_doubt_without_its_pv_or_its_centre(tmp_path):
    write_grib(tmp_path / "a.grib", "kwbc", NUMBERS[UP], False)
    refused(with_table(tmp_path, source="grib", files=["a.grib"]), "NCEP", "level_one")
    numbered(tmp_path / "a.nc", "top", "ground", "top", "pv", positive="down")
    refused(write_job(tmp_path), UNSAID)


@pytest.mark.parametrize(("first", "table", "kind"), [("top", "ground", "pv"), ("ground", "top", "pv"), ("ground", "top", None)])
def test_levels_that_show_no_sign_of_their_order_are_not_upside_down(tmp_path, first, table, kind):
    numbered(tmp_path / "a.nc", first, table, first, kind, {"GRIB_centre": "cwao"}, positive="down")
    job = write_job(tmp_path) if kind else with_table(tmp_path)
    assert_true(job, "--set", "field.level_one=" + advised(job, "level_one", first)["level_one"])


def test_two_surface_pressures_need_the_key(tmp_path):
    arrays = [*CAM, ("sp", ["time", "lat", "lon"], VALUES["ps"] * 0.9, "Pa")]
    write(tmp_path / "a.nc", NOMINAL_HPA, arrays=arrays, units="hPa")
    refused(write_job(tmp_path), '"ps"', '"sp"', "[field] surface_pressure = ")
    assert_true(write_job(tmp_path, field={"surface_pressure": "ps"}))
    with model.netCDF4.Dataset(tmp_path / "a.nc", "a") as file:
        file["sp"].long_name = "Sea level pressure"
    assert_true(write_job(tmp_path))


def write_grib(path, centre, numbers, has_pv):
    grid = {"Ni": 21, "Nj": 16, "iDirectionIncrement": 10**6, "jDirectionIncrement": 10**6}
    grid |= {"latitudeOfFirstGridPoint": 55 * 10**6, "latitudeOfLastGridPoint": 40 * 10**6}
    grid |= {"longitudeOfFirstGridPoint": 0, "longitudeOfLastGridPoint": 20 * 10**6}
    with path.open("wb") as file:
        for name, t, k in [(name, t, k) for name in ("u", "v", "w", "sp") for t in range(3) for k in range(1 if name == "sp" else 8)]:
            handle = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2")
            keys = {"centre": centre, "dataDate": 20200101, "dataTime": 300 * t, "shortName": name, "bitsPerValue": 24} | grid
            for key, value in (keys | ({} if name == "sp" else {"typeOfLevel": "hybrid", "level": int(numbers[k])})).items():
                eccodes.codes_set(handle, key, value)
            if has_pv:
                eccodes.codes_set(handle, "PVPresent", 1)
                eccodes.codes_set_array(handle, "pv", np.append(HALF_AP[UP], HALF_B[UP]))
            eccodes.codes_set_values(handle, (VALUES["ps"][t] if name == "sp" else VALUES[name][t, k]).astype(float).ravel())
            eccodes.codes_write(handle, file)
            eccodes.codes_release(handle)


def test_a_cluster_has_the_same_bits(cluster, tmp_path):
    cmip(tmp_path / "a.nc")
    particles = {"file": None, "count": 500, "region": [[2, 18], [42, 52], [30e3, 69e3]]}
    job = write_job(tmp_path, particles=particles, field={"top_and_bottom": "reflect"}, tuning={"brick": [4, 4, 2]})
    assert cluster.status(cluster.trace(job))["digest"] == Reference(job).digest


def test_pressure_levels_have_a_ground_if_the_job_names_one(tmp_path):
    write(tmp_path / "a.nc", np.linspace(300, 1000, 8), units="hPa", values={"w": 0 * VALUES["w"] + 2})
    seeds = [(2, 47, 990), (6, 47, 800)]
    ends = records(write_job(tmp_path, seeds, field={"surface_pressure": "ps"})).groupby("trajectory").last()
    assert ends.z.values == pytest.approx([model.column("ps", x, y, 21600) / 100 for x, y in ends[["lon", "lat"]].values])
    assert (records(write_job(tmp_path, seeds)).groupby("trajectory").last().z == 1000).all()


CDS = ['field.files=["cds/*.nc"]', 'field.wind=["u", "v", "w"]', "field.half_levels=cds/l137.csv"]


@pytest.mark.parametrize(
    ("case", "answer", "settings"),
    [
        ("era5_alps_hybrid", "reference_rk4", []),
        ("era5_alps_hybrid", "reference_rk4", CDS),
        ("era5_alps_hybrid", "mptrac_midpoint", ["physics.name=midpoint"]),
        ("era5_grib_flexpart", "reference_rk4", []),
        ("era5_grib_flexpart", "mptrac_midpoint", ["physics.name=midpoint"]),
    ],
)
def test_real_model_levels(case, answer, settings):
    folder = shared_path(f"data/atmosphere/{case}")
    ours = records(folder / "job.toml", *(f"--set={setting}" for setting in settings))
    theirs = pd.read_csv(folder / f"{answer}.csv")
    assert (ours.time == theirs.time).all()
    metres = 111_200 * np.hypot((ours.lon - theirs.lon) * np.cos(np.radians(ours.lat)), ours.lat - theirs.lat)
    assert metres.max() < 2
    assert np.abs(ours.z - theirs.z).max() < (0.2 if "alps" in case else 0.01)


def test_etadot_is_refused_whatever_its_units():
    job = shared_path("data/atmosphere/era5_grib_flexpart/job.toml")
    settings = ["--set", 'field.wind=["u", "v", "etadot"]', "--set", "field.units.etadot=Pa/s"]
    assert "omega" in tidewright("reference", job, *settings, expect=2).stderr
