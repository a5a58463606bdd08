"""Sums and means over time, labels that are not understood, listed files, and small marks in flux maps."""

import numpy as np
import pandas as pd
import pytest
from test_flux_maps import DAY
from test_flux_meanings import (  # noqa: F401
    AS_CO2,
    FIRST,
    KG,
    RATE,
    advised,
    flux_map,
    in_a_folder,
    refusal,
    released,
)

FEBRUARY, YEAR = ("2020-02-01", "2020-03-01"), ("2020-01-01", "2021-01-01")
SUM, MEAN = {"cell_methods": "time: sum"}, {"cell_methods": "area: time: mean"}
OF_DAYS = {"cell_methods": "time: sum within days time: mean over days"}
OF_CO2 = {"standard_name": "surface_upward_mass_flux_of_carbon_dioxide"}


def over(bounds, days, own, of_file=None):
    """One record, whose value is the usual flux for so many days."""
    return flux_map(own, of_file, [1e-9 * DAY * days], bounds=[bounds], time=pd.to_datetime([bounds[0]]))


def test_a_sum_has_a_rates_units_only_if_their_time_is_its_period():
    for bounds, units in ((FEBRUARY, "kg m-2 day-1"), (FEBRUARY, "kg/m2/3h"), (YEAR, "kg m-2 month-1")):
        assert "summed over time" in refusal(over(bounds, 29, SUM | {"units": units}))
    assert "contradicts" in refusal(over(YEAR, 366, SUM | {"units": "kg/m2/month"}), start=FEBRUARY[0], every="month")
    assert released(over(FEBRUARY, 29, SUM | {"units": "kg m-2 month-1"})) == KG
    assert released(over(FEBRUARY, 29, SUM | {"units": "kg m-2"})) == KG
    daily = over((FIRST, "2020-02-29"), 1, SUM | {"units": "kg m-2 d-1"})
    assert released(daily) == KG
    daily.attrs["history"] = "cdo daysum hourly.nc daily.nc"
    assert released(daily, units=advised(refusal(daily), "units")[0]) == KG


def test_a_mean_of_daily_totals_keeps_its_units():
    own = {"units": "kg m-2 day-1"}
    assert released(over(FEBRUARY, 1, own | OF_DAYS)) == KG
    assert released(over(FEBRUARY, 1, own | {"cell_methods": "time: sum time: mean"}), **own) == KG
    assert released(over(FEBRUARY, 1, own | SUM, {"history": "cdo monmean b c\ncdo daysum a b"}), **own) == KG
    assert "summed over time" in refusal(over(FEBRUARY, 29, own | SUM, {"history": "cdo monsum -daymean a b"}), **own)
    assert "summed over time" in refusal(over(FEBRUARY, 1, OF_DAYS | {"units": "kg m-2 h-1"}))
    for methods in ("time: mean within days time: sum over days", "time: sum within years time: mean over years"):
        assert "summed over time" in refusal(over(FEBRUARY, 29, own | {"cell_methods": methods}), **own)


@pytest.mark.parametrize("operator", ["ymonsum", "ydaysum", "timcumsum"])
def test_a_rate_with_a_sum_in_its_history_needs_the_key(operator):
    data = over(FEBRUARY, 1, {"units": "kg m-2 day-1"}, {"history": f"cdo {operator} in.nc out.nc"})
    assert released(data, units=advised(refusal(data), "units")[0]) == KG


@pytest.mark.parametrize(
    ("own", "of_file"),
    [
        (MEAN, {}),
        (OF_DAYS, {}),
        (SUM, {"history": "cdo monmean in.nc out.nc"}),
        ({}, {"history": "cdo ymonmean in.nc out.nc"}),
    ],
)
def test_a_mean_of_amounts_needs_their_period(own, of_file):
    data = over(FEBRUARY, 1, own | {"units": "kg m-2"}, of_file)
    assert released(data, units=advised(refusal(data), "units")[0]) == KG
    assert "contradicts" in refusal(data, units="g m-2 day-1")


def test_sound_means_need_no_key():
    assert released(over(FEBRUARY, 1, MEAN | {"units": "kg m-2 day-1"})) == KG
    climatology = {"units": "kg m-2", "cell_methods": "time: sum within years time: mean over years"}
    assert released(over(FEBRUARY, 29, climatology)) == KG
    monthly = over(FEBRUARY, 29, {"units": "kg m-2"}, {"history": "cdo ymonmean in.nc out.nc"})
    assert released(monthly, units="kg m-2 month-1") == KG


@pytest.mark.parametrize("bounds", [("2020-01-01", "2020-12-01"), ("2020-01-15", "2020-12-15")])
def test_a_years_sum_whose_bounds_end_with_decembers_time(bounds):
    data = over(bounds, 366, SUM | {"units": "kg m-2"})
    said = refusal(data)
    assert released(data, start=advised(said, "start")[0], every=advised(said, "every")[0]) == KG


def test_edgars_tonnes_take_the_manuals_key():
    own = {"units": "Tonnes", "long_name": "TOTALS", "substance": "CO2", "year": "2020"}
    data = flux_map(own, values=366.0, name="emissions")
    assert released(data, units="t/year") == 16_000
    assert 'units = "t year-1"' in refusal(data)


def test_only_soot_passes_as_its_own_carbon():
    soil = RATE | {"long_name": "Heterotrophic respiration of soil organic carbon"}
    declared = flux_map(soil | {"standard_name": OF_CO2["standard_name"] + "_expressed_as_carbon"})
    assert "counts carbon" in refusal(declared)
    assert released(declared, molar_mass=44.01) == AS_CO2 * KG
    assert "whose mass" in refusal(flux_map(soil))
    aerosol = "tendency_of_atmosphere_mass_content_of_organic_dry_aerosol_expressed_as_carbon_due_to_emission"
    for own in ({"standard_name": aerosol}, {"long_name": "Wildfire flux of Organic Carbon"}):
        assert released(flux_map(RATE | own)) == KG


def test_a_mention_of_soot_does_not_silence_carbon():
    fire = RATE | {"long_name": "Fire emissions, expressed as carbon"}
    for comment in ("Sum of CO2, CO, CH4, OC and BC", "Without black carbon"):
        assert "whose mass" in refusal(flux_map(fire | {"comment": comment}))
    assert "whose mass" in refusal(flux_map(RATE | {"long_name": "Ocean carbon flux"}, name="flux_oc"))
    own, of_file = RATE | {"long_name": "Emissions"}, {"unit": "reported as carbon mass"}
    assert released(flux_map(own, of_file, name="emi_bc")) == KG
    assert released(flux_map(own | {"species": "black carbon"}, of_file)) == KG


def test_a_long_name_of_carbon_under_a_standard_name_of_the_gas():
    data = flux_map(RATE | OF_CO2 | {"long_name": "Carbon flux"})
    carbon, gas = advised(refusal(data), "units")
    assert released(data, units=carbon, molar_mass=44.01) == AS_CO2 * KG
    assert released(data, units=gas) == KG
    assert released(flux_map(RATE | OF_CO2 | {"long_name": "Carbon dioxide flux"})) == KG


@pytest.mark.parametrize(
    "label", ["soil methane consumption", "removals", "influx", "flux to the ocean", "CO2 fixed by plants", "Aufnahme"]
)
def test_a_label_that_is_not_understood_leaves_the_sign_in_doubt(label):
    data = flux_map(RATE | {"long_name": label})
    assert advised(refusal(data), "positive") == ["up", "down"]
    assert released(data, positive="down") == -KG
    assert released(flux_map(RATE | {"long_name": label, "positive": "down"})) == -KG


def test_labels_that_are_understood():
    for label in ("Total CH4 flux", "Road transportation", "Emissions from kilns", "Flux to the atmosphere"):
        assert released(flux_map(RATE | {"long_name": label})) == KG
    assert released(flux_map(RATE | {"long_name": "Kilns"}, {"title": "Global emissions"})) == KG


@pytest.mark.parametrize(
    "comment",
    [
        "Negative emissions were set to zero",
        "Negative values in the source data were set to zero",
        "Includes negative emissions from BECCS",
        "Negative values are removed from the emissions",
    ],
)
def test_a_mention_of_negative_emissions_defines_no_sign(comment):
    own = RATE | {"long_name": "CO2 emissions"}
    assert released(flux_map(own, {"comment": comment})) == KG
    assert released(flux_map(own | {"comment": comment}), positive="up") == KG


def test_a_sentence_that_defines_the_sign_still_binds_the_key():
    assert "contradicts" in refusal(flux_map(RATE | {"comment": "Negative values are emissions"}), positive="up")


@pytest.mark.parametrize(
    "of_file",
    [
        {"sign_convention": "Uptake is positive"},
        {"sign_convention": "Positive when the land gains"},
        {"comment": "Positive values correspond to a sink"},
        {"comment": "Emissions are negative, uptake is positive"},
        {"comment": "We count uptake as positive"},
    ],
    ids=str,
)
def test_a_files_convention_is_heard_under_a_label_of_emissions(of_file):
    data = flux_map(RATE | {"long_name": "Net CO2 flux including fire"}, of_file)
    assert "down" in advised(refusal(data), "positive")
    assert released(data, positive="down") == -KG


def test_the_usual_convention_needs_no_key():
    for text in ("Emissions are positive", "Uptake is negative", "Positive values correspond to emissions"):
        assert released(flux_map(RATE | {"long_name": "CO2 emissions"}, {"sign_convention": text})) == KG


def dated(date, times=1):
    return flux_map(values=[times * 1e-9], time=pd.to_datetime([date]))


def test_a_gap_before_the_run_does_not_move_later_files():
    weekend, keys = [dated("2019-07-06", 0.5), dated("2019-07-07", 0.25)], {"start": "2020-02-25", "every": "1d"}
    friday, wednesday = dated("2019-07-05"), dated("2019-07-03")
    assert released([friday, *weekend, friday], **keys) == KG
    assert "a gap before 2019-07-06" in refusal([wednesday, *weekend, wednesday], **keys)


def test_a_years_start_may_follow_its_end():
    winter = [dated("2015-12-15", 12), dated("2015-01-15", 1), dated("2015-02-15", 2)]
    assert released(winter, start="2019-12-01", every="month") == 2 * KG
    assert "begins a year" in refusal(winter, start="2020-01-01", every="month")
    assert "is not before" in refusal(winter[::2], start="2019-12-01", every="month")


@pytest.mark.parametrize("mark", [255, 99, -9, -9.99])
def test_a_small_mark_far_from_all_other_values(mark):
    data = flux_map({"units": "ug m-2 s-1"}, values=0.3)
    assert "looks like a mark" in refusal(data.assign(flux=data.flux.where(data.lon < 6, mark)))
    row = [mark, mark * 0.6, 0.3, 0]
    assert released(data.assign(flux=data.flux.copy(data=[row] * 4))) == np.mean(row) * KG
