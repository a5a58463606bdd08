"""What a flux map counts, which way, and for when is declared or asked for. Each refusal's advice is followed."""

import re
import tomllib
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import tomli_w
import xarray as xr
from harness import tidewright
from test_flux_maps import DAY, RADIUS, air, trace

AREA = RADIUS**2 * np.radians(4) * np.sin(np.radians(4))
KG = 1e-9 * AREA * DAY  # of the usual map, in the run
AS_CO2 = 44.01 / 12.011
RATE = {"units": "kg m-2 s-1"}
ECMWF = {"institution": "European Centre for Medium-Range Weather Forecasts"}
FIRST = "2020-02-28"


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    air().to_netcdf("air.nc")


def flux_map(attributes=RATE, of_file=None, values=1e-9, name="flux", bounds=None, **before):
    lat, lon = np.arange(0.5, 4), np.arange(4.5, 8)
    axes = before | {"lat": ("lat", lat, {"units": "degrees_north"}), "lon": ("lon", lon, {"units": "degrees_east"})}
    data = xr.Dataset(coords=axes, attrs=of_file)
    data[name] = (list(axes), np.asarray(values, float)[..., None, None] * np.ones((4, 4)), attributes)
    if bounds:
        data["time_bnds"] = (("time", "nv"), np.array(bounds, "M8[ns]"))
        data.time.attrs["bounds"] = "time_bnds"
        data.time.encoding |= {"units": "hours since 2000-01-01", "dtype": "f8"}
    return data


def job_of(maps, runtime="1d", **keys):
    maps = maps if isinstance(maps, list) else [maps]
    files = [f"map{[id(each) for each in maps].index(id(data))}.nc" for data in maps]
    for data, file in zip(maps, files, strict=True):
        data.to_netcdf(file)
    job = {
        "field": {"files": ["air.nc"], "surface_pressure": "sp"},
        "time": {"start": FIRST, "runtime": runtime, "step": "12h"},
        "release": [{"flux": {"files": files, "variable": next(iter(maps[0])), **keys}, "height": 10, "count": 4}],
        "physics": {"name": "atmosphere"},
    }
    Path("job.toml").write_text(tomli_w.dumps(job))
    return "job.toml"


def released(maps, **keys):
    tidewright("reference", job_of(maps, **keys), "-o", "out.nc", "--overwrite")
    return pytest.approx(xr.load_dataset("out.nc").mass.isel(obs=0).sum().item(), rel=1e-6)


def refusal(maps, **keys):
    return tidewright("reference", job_of(maps, **keys), expect=2).stderr


def advised(said, key):
    """The values that the advice offers for that key."""
    advice = said.split("; ", 1)[1]
    return [tomllib.loads(line)[key] for line in re.findall(rf'\b{key} = (?:"[^"]*"|[-\d.:T]+)', advice)]


# Headers as inventories have them, written from their documentation. None needs a key beyond the manual's.
SOUND = {
    "bare": (RATE, {}, {}, 1),
    "EDGAR": (
        RATE | {"long_name": "TOTALS", "substance": "CO2", "global_total": "3.6e13 kg", "cell_method": "time: mean"},
        {"title": "Yearly emissions", "institution": "European Commission, Joint Research Centre"},
        {},
        1,
    ),
    "EDGAR 6": (
        RATE | {"standard_name": "tendency_of_atmosphere_mass_content_of_carbon_dioxide_due_to_emission"},
        {"title": "Yearly Mean (Emissions of CO2)", "history": "mass minus nothing"},
        {},
        1,
    ),
    "CEDS": (
        RATE | {"long_name": "NOx Anthropogenic Emissions", "cell_methods": "time: mean"},
        {"reporting_unit": "Mass flux of NOx, reported as NO2", "references": "Positive trends in carbon uptake"},
        {},
        1,
    ),
    "CEDS soot": (RATE | {"long_name": "BC Anthropogenic Emissions"}, {"unit": "reported as carbon mass"}, {}, 1),
    "CAMS-GLOB-ANT": (
        RATE | {"long_name": "Sum of sectors", "molecule": "carbon monoxide", "molecular_weight": 28.0},
        {"geospatial_vertical_positive": "down", "summary": "Made in Helsinki"},
        {},
        1,
    ),
    "GFAS": (
        {"units": "kg m**-2 s**-1", "long_name": "Wildfire flux of Carbon Dioxide", "GRIB_paramId": 210080},
        ECMWF,
        {},
        1,
    ),
    "CarbonTracker": (
        {"units": "mol m-2 s-1", "long_name": "optimized biospheric flux"},
        {"title": "CarbonTracker: sources and sinks of carbon"},
        {"molar_mass": 44.01},
        0.04401,
    ),
    "GridFED": ({"units": "kg CO2 m-2 s-1", "long_name": "Fossil carbon"}, {"total": "9.9 Pg C"}, {}, 1),
    "ODIAC": ({"units": "gC/m2/s", "long_name": "carbon emission"}, {}, {"molar_mass": 44.01}, AS_CO2 / 1000),
    "CMIP6": (
        RATE
        | {"standard_name": "surface_downward_mass_flux_of_carbon_dioxide_expressed_as_carbon", "positive": "down"},
        {},
        {"molar_mass": 44.01},
        -AS_CO2,
    ),
    "CMIP5": (RATE | {"standard_name": "heterotrophic_respiration_carbon_flux"}, {}, {"molar_mass": 44.01}, AS_CO2),
    "MiCASA": (
        RATE | {"expressed_as": "carbon", "long_name": "Net ecosystem exchange"},
        {"comment": "Positive NPP indicates uptake by vegetation. Positive Rh indicates emission to the atmosphere."},
        {"molar_mass": 44.01, "positive": "up"},
        AS_CO2,
    ),
    "explained": (RATE | {"comment": "Positive values are a flux to the atmosphere"}, {}, {}, 1),
    "declared by ECMWF": (RATE | {"positive": "up", "long_name": "net uptake"}, ECMWF, {}, 1),
}


@pytest.mark.parametrize("name", SOUND)
def test_a_sound_header_is_taken(name):
    own, of_file, keys, factor = SOUND[name]
    assert released(flux_map(own, of_file), **keys) == factor * KG


@pytest.mark.parametrize(
    "own",
    [{"expressed_as": "carbon"}, {"standard_name": "heterotrophic_respiration_carbon_flux"}, {"units": "kgC/m2/s"}],
    ids=str,
)
def test_declared_carbon_needs_the_grams_for_each_mole_of_it(own):
    data = flux_map(RATE | own)
    assert "for each mole of carbon" in refusal(data)
    assert released(data, molar_mass=23.035) == KG * 46.07 / 24.022
    assert "contradicts" in refusal(data, units="kg CO2 m-2 s-1")
    assert "alone weighs 12.011" in refusal(data, molar_mass=3.664)


@pytest.mark.parametrize(
    ("own", "of_file", "choices"),
    [
        ({"long_name": "Net carbon exchange"}, {}, 2),
        ({"long_name": "CO2 flux [kgC m-2 s-1]"}, {}, 1),
        ({"note": "CO2-C"}, {}, 1),
        ({}, {"comment": "All fluxes are expressed as carbon."}, 2),
        ({}, {"expressed_as": "C"}, 2),
        ({"species": "C"}, {}, 2),
        ({}, {"title": "The ocean's part in the carbon budget"}, 2),
    ],
    ids=str,
)
def test_carbon_in_free_text_is_asked_about(own, of_file, choices):
    data = flux_map(RATE | own, of_file)
    carbon, *gas = advised(refusal(data), "units")
    assert 1 + len(gas) == choices and released(data, units=carbon, molar_mass=44.01) == AS_CO2 * KG
    assert all(released(data, units=each) == KG for each in gas)


@pytest.mark.parametrize(
    "own",
    [
        {"units": "kg N m-2 s-1"},
        {"long_name": "NOx as N"},
        {"long_name": "N2O-N"},
        {"standard_name": "emission_expressed_as_sulfur"},
    ],
    ids=str,
)
def test_another_element_is_not_the_gas(own):
    for keys in ({}, RATE):
        assert "only one element" in refusal(flux_map(RATE | own), **keys)


def test_the_advice_for_a_needless_molar_mass_keeps_the_units():
    data = flux_map({"units": "g/m2/h"})
    (units,) = advised(refusal(data, molar_mass=44.01), "units")
    assert released(data, units=units, molar_mass=44.01) == AS_CO2 * KG / 3.6e6


@pytest.mark.parametrize(
    ("own", "of_file", "choices"),
    [
        ({"code": 83, "table": 228}, ECMWF, ["up", "down"]),
        ({"GRIB_paramId": 228083, "standard_name": "surface_upward_mass_flux"}, {}, ["up", "down"]),
        ({"units": "kg m**-2 s**-1", "long_name": "Anthropogenic emissions of Carbon Dioxide"}, {}, ["up", "down"]),
        ({}, {"sign_convention": "positive downward"}, ["down"]),
        ({}, {"comment": "Fluxes are positive downward, into the ocean."}, ["down"]),
        ({}, {"note": "Positive values go from the atmosphere to the ocean"}, ["down"]),
        ({}, {"title": "Ocean CO2 uptake"}, ["up", "down"]),
        ({"description": "Ocean CO2 uptake"}, {}, ["up", "down"]),
        ({"positive": "up"}, {"comment": "positive downward"}, ["up", "down"]),
        ({"positive": "down"}, {"history": "cdo mulc,-1 in.nc out.nc"}, ["up", "down"]),
    ],
    ids=str,
)
def test_a_sign_in_doubt_is_asked_for(own, of_file, choices):
    data = flux_map(RATE | own, of_file)
    assert advised(refusal(data), "positive") == choices
    for way in choices:
        assert released(data, positive=way) == (KG if way == "up" else -KG)


@pytest.mark.parametrize(
    ("own", "keys"),
    [
        ({"positive": "down"}, {"positive": "up"}),
        ({"standard_name": "tendency_due_to_emission"}, {"positive": "down"}),
        ({"comment": "negative is upward"}, {"positive": "up"}),
        ({}, {"units": "g m-2 s-1"}),
        ({}, {"units": "kg m-2 year-1"}),
        ({}, {"units": "kg s-1"}),
        ({}, {"units": "kmol m-2 s-1", "molar_mass": 44.01}),
        ({"units": "mol CH4 m-2 s-1"}, {"molar_mass": 44.01}),
        ({"units": "mol m-2 s-1", "molecular_weight": 28.0}, {"molar_mass": 44.01}),
    ],
    ids=str,
)
def test_a_key_may_not_contradict_the_file(own, keys):
    assert re.search("contradicts|give molar_mass = (16.04|28)", refusal(flux_map(RATE | own), **keys))


def test_a_dataarray_brings_its_files_words():
    flux_map(RATE, {"sign_convention": "positive downward"}).to_netcdf("flux.nc")
    with xr.open_dataset("flux.nc") as opened:
        with pytest.raises(tw.BadInput, match="sign in doubt"):
            trace(opened.flux.isel(lon=slice(3)), {"count": 1})
        assert trace((-opened.flux).assign_attrs(RATE), {"count": 1}).mass[0, 0] < 0


def months(bounds, units="kg m-2"):
    middles = pd.to_datetime([begin for begin, _ in bounds]) + pd.Timedelta("14D")
    return flux_map({"units": units}, values=[1e-9 * DAY * 29] * len(bounds), bounds=bounds, time=middles)


def test_a_key_may_give_an_amount_only_the_time_that_it_has():
    february = months([("2020-02-01", "2020-03-01")])
    assert released(february, units="kg m-2 month-1") == KG
    for keys in ({"units": "kg m-2 year-1"}, RATE, {"start": "2020-01-01", "every": "year"}):
        assert "contradicts" in refusal(february, **keys)


@pytest.mark.parametrize("later", [[], [("2020-03-01", "2020-03-31")]])
def test_bounds_that_end_on_a_months_last_day(later):
    data = months([("2020-02-01", "2020-02-29"), *later])
    said = refusal(data)
    assert released(data, start=advised(said, "start")[0], every=advised(said, "every")[0]) == KG


@pytest.mark.parametrize(
    ("own", "of_file"),
    [
        ({"long_name": "Accumulated respiration"}, {}),
        ({"GRIB_stepType": "accum"}, {}),
        ({"comment": "total since the start of the run"}, {}),
        ({}, {"history": "cdo timcumsum in.nc out.nc"}),
    ],
    ids=str,
)
def test_a_total_that_may_be_running(own, of_file):
    times, keys = pd.date_range(FIRST, periods=9, freq="3h"), {"dated": "end", "positive": "up"}
    data = flux_map({"units": "kg m**-2"} | own, of_file, [1e-9 * DAY / 8] * 9, time=times)
    assert released(data, units=advised(refusal(data, **keys), "units")[0], **keys) == KG


def test_a_statistic_or_a_summed_rate_is_no_flux():
    assert "statistic" in refusal(flux_map(RATE | {"cell_methods": "time: standard_deviation"}))
    assert "summed over time" in refusal(flux_map(RATE | {"cell_methods": "time: sum"}))


MOVED = {"start": FIRST, "every": "1d", "runtime": "3d"}


def test_start_and_every_move_the_files_own_dates():
    week = flux_map(values=1e-9 * np.arange(1, 8), time=pd.date_range("2019-01-01", periods=7))
    days = [week.isel(time=[n]) for n in range(7)]
    for maps in (days, week.isel(time=slice(None, None, -1)), days[:5] + days[6:], [days[1]] * 3):
        assert released(maps, **MOVED) == 6 * KG
    assert "no record holds the time just after 2020-02-29" in refusal(days[:1] + days[2:], **MOVED)
    assert "is not before" in refusal(days[::-1], **MOVED)
    assert "is not before" in refusal([week, week.copy()], **MOVED)
    for every in ("2d", "12h"):
        assert "contradicts" in refusal(week, **MOVED | {"every": every})


def test_records_that_have_only_numbers():
    keys = {"start": "2020-01-01", "every": "month"}
    year = flux_map(values=1e-9 * np.arange(1, 13), month=np.arange(1, 13))
    assert released(year, **keys) == 2 * KG
    for data in (year.drop_sel(month=2), year.isel(month=slice(None, None, -1))):
        assert "do not rise evenly" in refusal(data, **keys)
    sectors = flux_map(values=[[1e-9] * 8], time=pd.to_datetime(["2019-01-16"]), sector=np.arange(8))
    for data in (sectors, sectors.isel(time=0), sectors.isel(time=0, drop=True), sectors.rename(sector="n")):
        assert "select or sum along" in refusal(data, **keys)


@pytest.mark.parametrize(
    ("units", "value", "mark"),
    [("kg m-2 s-1", 1e-9, mark) for mark in (-32768, -99, -1, -1e10, 32767, 1e10, -0.999)]
    + [("ug m-2 s-1", 5.5, -99), ("t/yr", 4e4, -32767), ("g m-2 d-1", 0.002, -1)],
)
def test_an_undeclared_mark_is_no_flux(units, value, mark):
    data = flux_map({"units": units}, values=value)
    marked = data.assign(flux=data.flux.where(data.lon < 6, mark))
    assert "looks like a mark" in refusal(marked)
    marked.flux.encoding["_FillValue"] = mark
    assert 2 * released(marked).expected == released(data)


def test_sound_values_may_be_as_large_or_as_round_as_a_mark():
    data = flux_map({"units": "ug m-2 s-1"})
    for row in ([-99, -80, 0, 3], [-1, -1, 2.5, 2.5], [0.01, 0.01, 1e6, 0]):
        assert released(data.assign(flux=data.flux.copy(data=[row] * 4))) == np.mean(row) * KG


def test_a_molar_mass_is_in_grams():
    assert "g/mol" in refusal(flux_map({"units": "mol m-2 s-1"}), molar_mass=0.04401)
    keys = {"lon": 5, "lat": 0, "height": 10, "start": FIRST, "runtime": "1h", "step": "1h", "progress": False}
    field, rows = {"files": ["air.nc"], "surface_pressure": "sp"}, pd.DataFrame({"lon": [5], "lat": 0})
    with pytest.raises(tw.BadInput, match="g/mol"):
        tw.trace("atmosphere", field, sample={"file": rows, "radius": 1e5, "window": "1h", "molar_mass": 0.044}, **keys)
    grid = {"x": [0, 10, 1], "y": [-5, 5, 1], "z": [9e4, 1e5], "weight": "mass", "quantity": "mixing-ratio"}
    with pytest.raises(tw.BadInput, match="g/mol"):
        tw.trace("atmosphere", field, grid=grid | {"molar_mass": 0.044}, **keys)


def test_a_product_of_ethanols_carbon_is_in_the_ppm_of_ethanol():
    job = {
        "field": {"files": ["air.nc"], "surface_pressure": "sp"},
        "time": {"start": FIRST, "runtime": "-2h", "step": "1h"},
        "release": [{"name": "a", "place": [6, 2], "height": 10, "count": 4}],
        "physics": {"name": "atmosphere"},
        "grid": [{"name": "g", "x": [4, 8, 1], "y": [0, 4, 1], "vertical": "height", "z": [0, 1000]}],
    }
    carbon = {"files": flux_map({"units": "kgC/m2/s"}, values=1e-9 * 24.022 / 46.07), "molar_mass": 23.035}
    for keys in ({}, {"molar_mass": 46.07}):
        found, wanted = (tw.reference_grid(job, "g", "footprint", times=each, **keys) for each in (carbon, flux_map()))
        assert found.mixing_ratio.units == wanted.mixing_ratio.units
        np.testing.assert_allclose(found.mixing_ratio, wanted.mixing_ratio)


def test_describe_and_submit_say_what_a_flux_releases(cluster):
    job = job_of(
        flux_map(RATE | {"positive": "down"}, values=[1e-9] * 3, time=pd.date_range(FIRST, periods=3)),
        "2d",
        dated="start",
    )
    submitted = cluster("submit", Path(job).resolve())
    cluster.wait(submitted.stdout.strip())
    for said in (tidewright("describe", job).stdout, submitted.stderr):
        assert f'mass of the flux "flux": 0 kg emitted and {2 * KG:.6g} kg taken up, by its units "kg m-2 s-1"' in said
        assert 'values above 0 leave the air, by positive = "down"' in said
        assert re.search("2 rates from 2020-02-28.* to 2020-03-01", said)
