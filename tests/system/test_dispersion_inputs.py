"""A heat flux's sign and an amount's period come from evidence or a key. Mistakes are refused before tracing."""

import eccodes
import numpy as np
import pytest
from flat_air import STILL, air, layer, result, write_job
from harness import Reference, shared_path, tidewright

PUFF = {"height": 50, "count": 50}
TURBULENCE = {"boundary_layer_height": 1000, "friction_velocity": 0.3}
RAIN = STILL | {"rain_top": 3000, "washout": [1e-4, 1]}
ECMWF, NCEP = {"GRIB_centre": "ecmf"}, {"GRIB_centre": "kwbc"}
DOWN = {"positive": "down"}
UPWARD = {"standard_name": "surface_upward_sensible_heat_flux"}


def heated(folder, name, variable, **field):
    return write_job(
        folder, TURBULENCE | {"heat_flux": name}, PUFF, 3600, 300, air([0, 1], **{name: variable}), field=field
    )


@pytest.mark.parametrize(
    ("name", "variable", "keys"),
    [
        ("ishf", (-256, "W m**-2", ECMWF | DOWN), {}),
        ("ishf", (256, "W m**-2", NCEP | {"positive": "up"}), {}),
        ("hfss", (256, "W m-2", UPWARD), {}),
        ("heat", (-256, "W/m2", {"positive": "down"}), {}),
        ("ishf", (256, "W m-2", ECMWF), {"positive": {"ishf": "up"}}),
        ("sshf", (-256 * 3600, "J m**-2", ECMWF | UPWARD), {"positive": {"sshf": "down"}, "periods": {"sshf": "1h"}}),
        ("sshf", (-256, "J m**-2", ECMWF | DOWN), {"units": {"sshf": "W m-2"}, "periods": {"sshf": "none"}}),
    ],
)
def test_heat_however_it_is_given(tmp_path, name, variable, keys):
    wanted = result(write_job(tmp_path, TURBULENCE | {"heat_flux": 256}, PUFF, 3600, 300)).height
    assert result(heated(tmp_path, name, variable, **keys)).height.values == pytest.approx(wanted.values, abs=0.01)


@pytest.mark.parametrize(
    ("name", "variable", "word"),
    [
        ("ishf", (100, "W m-2"), "sign"),
        ("ishf", (100, "W m-2", UPWARD), "sign"),  # as ERA5 is mislabelled
        ("ishf", (100, "W m-2", UPWARD | ECMWF), "sign"),
        ("ishf", (100, "W m-2", ECMWF | {"comment": "multiplied by -1"}), "sign"),
        ("heat", (100, "W m-2", ECMWF), "sign"),
        ("ishf", (100, "W m**-2", ECMWF), "sign"),  # xarray keeps the attributes of -ds.ishf
        ("ishf", (-100, "W m**-2", NCEP), "sign"),
        ("ishf", (100, "W m**-2", ECMWF | {"positive": "up"}), "sign"),
        ("heat", (-100, "W m**-2", UPWARD), "sign"),  # ERA5's, renamed
        ("heat", (-100, "W m-2", UPWARD | {"long_name": "Surface sensible heat flux"}), "sign"),
        ("sshf", (1e5, "J m-2", ECMWF | DOWN), "period"),
        ("msshf", (100, "W m-2", ECMWF | DOWN | {"GRIB_stepType": "avg"}), "period"),
        ("heat", (100, "K m s-1", UPWARD), "W m-2"),
    ],
)
def test_heat_in_doubt_is_refused(tmp_path, name, variable, word):
    assert word in tidewright("reference", heated(tmp_path, name, variable), expect=2).stderr


def test_no_key_gives_one_sign_to_files_that_declare_both(tmp_path):
    """As those of GFS and ECMWF do in one ensemble."""
    air([0, 1], heat=(-256, "W m-2", DOWN)).to_netcdf(tmp_path / "other.nc")
    for keys in ({}, {"positive": {"heat": "up"}}):
        job = heated(tmp_path, "heat", (256, "W m-2", UPWARD), files=["air.nc", "other.nc"], **keys)
        assert "upward in some files" in tidewright("reference", job, expect=2).stderr


def test_a_key_may_not_contradict_one_file_of_several(tmp_path):
    air([2, 3], heat=(256, "W m-2", {})).to_netcdf(tmp_path / "other.nc")
    for word, status in (("up", 0), ("down", 2)):
        job = heated(tmp_path, "heat", (256, "W m-2", UPWARD), files=[["air.nc", "other.nc"]], positive={"heat": word})
        assert ("contradicts the files" in tidewright("reference", job, expect=status).stderr) == (status == 2)


def test_a_key_that_contradicts_the_files_is_refused(tmp_path):
    """It may have been left in from a job on other files."""
    for word, status in (("up", 0), ("down", 2)):
        job = heated(tmp_path, "heat", (256, "W m-2", UPWARD), positive={"heat": word})
        assert ("contradicts the files" in tidewright("reference", job, expect=status).stderr) == (status == 2)
    ds = air([0, 1, 2, 3], tp=([0, 1, 2, 3], "mm", {"cell_methods": "time: sum"}))
    for begins, keys, status in (
        ([-1.0, 0, 1, 2], {"periods": {"tp": "1h"}}, 0),
        ([0.0, 0, 1, 2], {"periods": {"tp": "1h"}}, 0),
        ([0.0, 0, 0, 0], {"periods": {"tp": "1h"}}, 2),
        ([0.0, 0, 1, 2], {"periods": {"tp": "none"}}, 2),
        ([0.0, 0, 1, 2], {"periods": {"tp": "none"}, "units": {"tp": "mm/h"}}, 0),
    ):
        ds["time_bnds"] = (("time", "two"), np.column_stack([begins, ds.time]))
        said = tidewright("reference", rained(tmp_path, ds, **keys), expect=status).stderr
        assert ("contradicts the files" in said) == (status == 2)


def test_joules_that_pass_for_watts_fail_the_job(tmp_path):
    assert (
        "outside -5000 to 5000"
        in tidewright("reference", heated(tmp_path, "h", (4e5, "W m-2", UPWARD)), expect=1).stderr
    )


def millimetres(job):
    """In each hour, by what the rain has taken."""
    return -np.diff(np.log(result(job).mass.values.ravel())) / 0.36


def rained(folder, ds, seconds=3 * 3600, **field):
    return write_job(
        folder, RAIN | {"rain": "tp"}, PUFF | {"count": 1}, seconds, 600, ds, field=field, time={"record_every": "1h"}
    )


@pytest.mark.parametrize("sense", [1, -1])
@pytest.mark.parametrize(
    ("hours", "variable", "period", "wanted"),
    [
        ([0, 1, 2, 3], ([0.009, 0, 0.002, 0], "m"), "1h", [0, 2, 0]),
        ([0, 1, 2, 3], ([5, 5, 7, 8], "kg m-2"), "running", [0, 2, 1]),
        ([0, 3], ([0, 4], "mm"), "1h", [1, 3, 4]),
        ([0, 1, 2, 3], ([0, 0, 2, 0], "mm/h"), "none", [0, 1, 1]),
    ],
)
def test_rain_falls_in_its_own_period(tmp_path, hours, variable, period, wanted, sense):
    job = rained(tmp_path, air(hours, tp=variable), sense * 3 * 3600, periods={"tp": period})
    assert np.abs(millimetres(job)) == pytest.approx(wanted if sense > 0 else wanted[::-1], abs=1e-5)


def test_a_number_in_the_units_is_the_length_of_a_period(tmp_path):
    for value, units in ((6, "mm 3h-1"), (6, "kg m-2 3hr^-1"), (48, "mm/24h"), (1, "mm 30min-1"), (20, "0.1 mm/h"),
                         (2, "kg.m-2.h-1"), (6, "mm (3h)-1")):  # fmt: skip
        assert millimetres(rained(tmp_path, air(tp=(value, units)))) == pytest.approx([2] * 3), units
    for units in ("mm*3h-1", "mm 3600s-1", "mm.3h-1", "kg.m-2.3h-1", "mm (3h-1)", "mm\t3h-1"):
        assert "cannot give" in tidewright("reference", rained(tmp_path, air(tp=(1, units))), expect=2).stderr


def test_a_sums_bounds_give_its_period(tmp_path):
    ds = air([0, 1, 2, 3], tp=([9, 0, 2, 1], "mm", {"cell_methods": "time: sum"}))
    assert "period" in tidewright("reference", rained(tmp_path, ds), expect=2).stderr
    ds["time_bnds"] = (("time", "two"), ds.time.values[:, None] + [-1, 0])
    assert millimetres(rained(tmp_path, ds)) == pytest.approx([0, 2, 1], abs=1e-5)
    ds["time_bnds"] = ds.time_bnds + 1
    assert "date it by the period's end" in tidewright("reference", rained(tmp_path, ds), expect=2).stderr


@pytest.mark.parametrize("bounds", [[0, 1], [-0.5, 0.5]])
def test_no_key_moves_a_sum_before_its_bounds(tmp_path, bounds):
    ds = air([0, 1, 2, 3], tp=([0, 1, 3, 4], "mm", {"cell_methods": "time: sum"}))
    ds["time_bnds"] = (("time", "two"), ds.time.values[:, None] + bounds)
    for period in ("1h", "running"):
        job = rained(tmp_path, ds, periods={"tp": period})
        assert "end after their times" in tidewright("reference", job, expect=2).stderr


def test_a_forecasts_first_sum_may_be_over_no_time(tmp_path):
    ds = air([0, 1, 2, 3], tp=([0, 1, 3, 4], "mm", {"cell_methods": "time: sum"}))
    ds["time_bnds"] = (("time", "two"), np.column_stack([[0, 0, 0, 2], ds.time]))
    assert millimetres(rained(tmp_path, ds)) == pytest.approx([1, 2, 4], abs=1e-5)
    assert "began anew" in tidewright("reference", rained(tmp_path, ds, periods={"tp": "running"}), expect=2).stderr


def test_bounds_of_no_length_make_no_sum_a_rate_at_its_own_time(tmp_path):
    ds = air([0, 1, 2, 3], tp=([0, 1, 3, 4], "mm/h", {"cell_methods": "time: sum"}))
    ds["time_bnds"] = (("time", "two"), np.column_stack([ds.time, ds.time]))
    assert "period" in tidewright("reference", rained(tmp_path, ds), expect=2).stderr
    assert millimetres(rained(tmp_path, ds, periods={"tp": "1h"})) == pytest.approx([1, 3, 4], abs=1e-5)


def test_a_field_that_is_cut_to_the_run_keeps_each_snapshots_period(tmp_path):
    ds = air(range(-4, 4), tp=([9, 9, 9, 9, 0, 1, 4, 2], "mm", {"cell_methods": "time: sum"}))
    ds["time_bnds"] = (("time", "two"), ds.time.values[:, None] + [[-n, 0] for n in (1, 1, 1, 1, 1, 1, 2, 1)])
    for is_cut in (False, True):
        assert millimetres(rained(tmp_path, ds, cut_to_run=is_cut)) == pytest.approx([1, 3, 2], abs=1e-5)


@pytest.mark.parametrize("sense", [1, -1])
@pytest.mark.parametrize("step", [2400, 5400, 4 * 3600])
def test_a_shower_counts_whole_whatever_the_step(tmp_path, step, sense):
    showers = np.array([0, 2, 0, 0, 0, 0, 5, 1, 0, 0, 0, 3, 0])
    parameters = RAIN | {"rain": 0, "convective_rain": "tp", "washout": [1e-4, 0.5]}
    ds, field = air(range(13), tp=(showers, "mm")), {"periods": {"tp": "1h"}}
    left = result(write_job(tmp_path, parameters, PUFF, sense * 12 * 3600, step, ds, field=field)).mass.isel(obs=-1)
    assert -np.log(left.sum()) == pytest.approx(0.36 * np.sqrt(showers).sum(), rel=1e-6)


@pytest.mark.parametrize(
    ("method", "units", "periods", "wanted"),
    [
        ("sum", "mm", {}, [0, 2, 0]),
        ("point", "mm", {"tp": "1h"}, [0, 2, 0]),
        ("mean", "mm/h", {}, [0.25, 1.5, 0.25]),
        ("mean", "mm/h", {"tp": "1h"}, [0.25, 1.5, 0.25]),
        ("mean", "mm", {"tp": "1h"}, [0.25, 1.5, 0.25]),
    ],
)
def test_rain_keeps_its_hour_beside_mean_winds(tmp_path, method, units, periods, wanted):
    ds = air(range(-1, 6), tp=([0, 0, 0, 2, 0, 0, 0], units, {"cell_methods": f"time: {method}"}))
    for name in ("u", "v", "w", "t", "sp"):
        ds[name].attrs["cell_methods"] = "time: mean"
    ds["time_bnds"] = (("time", "two"), ds.time.values[:, None] + [-1, 0])
    assert millimetres(rained(tmp_path, ds, periods=periods)) == pytest.approx(wanted, abs=1e-5)


def test_periods_that_cannot_be_right(tmp_path):
    ds = air([0, 1, 2, 3], tp=([0, 5, 1, 0], "mm"))
    assert "overlap" in tidewright("reference", rained(tmp_path, ds, periods={"tp": "3h"}), expect=2).stderr
    assert "was reset" in tidewright("reference", rained(tmp_path, ds, periods={"tp": "running"}), expect=2).stderr
    assert "no scalar" in tidewright("reference", rained(tmp_path, ds, periods={"pt": "1h"}), expect=2).stderr


@pytest.mark.parametrize("sense", [1, -1])
@pytest.mark.parametrize(("units", "millimetre"), [("mm", 1), ("m", 1e-3), ("kg m-2", 1)])
def test_a_running_total_may_fall_only_by_its_rounding(tmp_path, units, millimetre, sense):
    def job(*totals):
        ds = air([0, 3, 6], tp=(np.array(totals) * millimetre, units))
        return rained(tmp_path, ds, sense * 6 * 3600, periods={"tp": "running"})

    assert np.abs(millimetres(job(0, 3, 2.875))) == pytest.approx([1, 1, 1, 0, 0, 0][::sense], abs=1e-5)
    assert "was reset" in tidewright("reference", job(0, 3, 2.5), expect=2).stderr


def test_on_trust_a_reset_total_that_still_rises(tmp_path):
    """1, 2 and 4 mm fell, and the total began anew before the last. Sound totals of 1, 2 and 1 mm are the same."""
    ds = air([0, 1, 2, 3], tp=([0, 1, 3, 4], "mm", {"cell_methods": "time: sum"}))
    assert millimetres(rained(tmp_path, ds, periods={"tp": "running"})) == pytest.approx([1, 2, 1], abs=1e-5)
    ds["time_bnds"] = (("time", "two"), np.array([[-1.0, 0], [-1, 1], [-1, 2], [2, 3]]))
    assert "began anew" in tidewright("reference", rained(tmp_path, ds, periods={"tp": "running"}), expect=2).stderr
    assert millimetres(rained(tmp_path, ds)) == pytest.approx([1, 2, 4], abs=1e-5)
    ds["time_bnds"][3, 0] = -1
    assert millimetres(rained(tmp_path, ds, periods={"tp": "running"})) == pytest.approx([1, 2, 1], abs=1e-5)


def write_forecast(path, centre, fields):
    """Calm air for three hours. `fields` are (GRIB 2's category and number, the kind of statistic, (from, until, value)s)."""

    def message(keys, value):
        handle = eccodes.codes_grib_new_from_samples("regular_ll_pl_grib2")
        for key, each in ({"centre": centre, "dataDate": 20200101, "dataTime": 0} | keys).items():
            eccodes.codes_set(handle, key, each)
        eccodes.codes_set_values(handle, np.full(eccodes.codes_get_size(handle, "values"), float(value)))
        whole, name = eccodes.codes_get_message(handle), eccodes.codes_get(handle, "shortName")
        eccodes.codes_release(handle)
        return whole, name

    messages = []
    for step in range(4):
        messages += [message({"shortName": name, "level": level, "step": step}, 280 * (name == "t"))
                     for name in "uvt" for level in (1000, 500)]  # fmt: skip
        messages.append(message({"typeOfLevel": "surface", "shortName": "sp", "step": step}, 1e5))
    for (category, number), statistic, periods in fields:
        keys = {"typeOfLevel": "surface", "productDefinitionTemplateNumber": 8, "parameterCategory": category}
        keys |= {"parameterNumber": number, "typeOfStatisticalProcessing": statistic}
        messages += [message(keys | {"stepRange": f"{begin}-{end}"}, value) for begin, end, value in periods]
    path.write_bytes(b"".join(whole for whole, _ in messages))


def on_grib(folder, parameters, release):
    field = {"files": ["air.grib"], "wind": ["u", "v"]}
    return write_job(
        folder, parameters, release | {"place": [10, 30]}, 3 * 3600, 600, field=field, time={"record_every": "1h"}
    )


def scalar_in(folder):
    """ecCodes's name for it differs by version."""
    listed = tidewright("reference", on_grib(folder, RAIN | {"rain": "nothing"}, PUFF), expect=2).stderr
    (name,) = set(listed.rpartition("one of: ")[2].strip().split(", ")) - {"u", "v", "t", "sp"}
    return name


@pytest.mark.parametrize(
    ("code", "statistic", "periods"),
    [
        ((1, 8), 1, [(0, 0, 0), (0, 1, 1), (0, 2, 4), (2, 3, 2)]),
        ((1, 7), 0, [(0, 0, 0), (0, 1, 1 / 3600), (0, 2, 2 / 3600), (2, 3, 2 / 3600)]),
    ],
    ids=["sums", "means"],
)
def test_gribs_periods_may_overlap_as_gfs_s_do(tmp_path, code, statistic, periods):
    write_forecast(tmp_path / "air.grib", "kwbc", [(code, statistic, periods)])
    job = on_grib(tmp_path, RAIN | {"rain": scalar_in(tmp_path)}, PUFF | {"count": 1})
    assert millimetres(job) == pytest.approx([1, 3, 2], abs=1e-4)
    running = f'field.periods={{ {scalar_in(tmp_path)} = "running" }}'
    job = on_grib(tmp_path, RAIN | {"rain": scalar_in(tmp_path)}, PUFF)
    assert "began anew" in tidewright("reference", job, "--set", running, expect=2).stderr


def test_of_the_two_sums_in_each_file_of_gfs_the_shorter_is_read(tmp_path):
    """Since 2019 it also has the total from the forecast's start, which at first is the same message again."""
    twins = [(0, 0, 0), *[(0, 1, 1), (0, 2, 4)] * 2]
    for last in ([(2, 3, 2), (0, 3, 6.125)], [(0, 3, 6.125), (2, 3, 2)]):
        write_forecast(tmp_path / "air.grib", "kwbc", [((1, 8), 1, twins + last)])
        job = on_grib(tmp_path, RAIN | {"rain": scalar_in(tmp_path)}, PUFF | {"count": 1})
        assert millimetres(job) == pytest.approx([1, 3, 2], abs=1e-4)


@pytest.mark.parametrize(("centre", "code", "rival"), [("ecmf", (1, 52), (0, 1, 5)), ("kwbc", (1, 8), (2, 3, 5))])
def test_other_sums_of_one_period_and_size_are_not_taken_for_twins(tmp_path, centre, code, rival):
    sums = [(0, 0, 0), (0, 1, 1), (0, 2, 4), (2, 3, 2)]
    write_forecast(tmp_path / "air.grib", centre, [(code, 1, sums)])
    job = on_grib(tmp_path, RAIN | {"rain": scalar_in(tmp_path)}, PUFF | {"count": 1})
    assert millimetres(job) == pytest.approx([1, 3, 2], abs=1e-4)
    write_forecast(tmp_path / "air.grib", centre, [(code, 1, [rival, *sums])])
    assert "twice" in tidewright("reference", job, expect=2).stderr


def test_ecmwf_and_ncep_give_one_code_opposite_signs(tmp_path):
    digests = set()
    for centre, value in (("ecmf", -256), ("kwbc", 256)):
        write_forecast(tmp_path / "air.grib", centre, [((0, 11), 0, [(max(k - 1, 0), k, value) for k in range(4)])])
        digests.add(Reference(on_grib(tmp_path, TURBULENCE | {"heat_flux": scalar_in(tmp_path)}, PUFF)).digest)
    assert digests == {Reference(on_grib(tmp_path, TURBULENCE | {"heat_flux": 256}, PUFF)).digest}


def test_gfs_needs_no_keys(tmp_path):
    field = {"files": [str(shared_path("data/dispersion/gfs") / "*.grib2")], "steady": True}
    listed = tidewright(
        "reference", write_job(tmp_path, RAIN | {"rain": "nothing"}, PUFF, 600, 600, field=field), expect=2
    ).stderr
    names = set(listed.replace(",", "").split())  # they differ by ecCodes's version
    fluxes = {"stress_x": {"uflx", "avg_utaua"}, "stress_y": {"vflx", "avg_vtaua"}, "heat_flux": {"ishf", "avg_ishf"}}
    parameters = (
        RAIN | {"rain": "tp", "boundary_layer": "hpbl"} | {key: min(names & each) for key, each in fluxes.items()}
    )
    release = {"region": [[0, 360], [-90, 90]], "height": 10, "count": 1000}
    ends = result(write_job(tmp_path, parameters, release, 3 * 3600, 600, field=field)).isel(obs=-1)
    assert 100 < ends.height.mean() < 1000 and 0.8 < ends.mass.sum() < 0.99


def test_flex_extracts_rates_are_not_taken_for_sums(tmp_path):
    field = {"files": [str(shared_path("data/atmosphere/era5_grib_flexpart") / "EA*")], "wind": ["u", "v"]}
    time = {"start": "2013-08-08T00:00:00"}
    job = write_job(tmp_path, TURBULENCE | {"heat_flux": "sshf"}, PUFF, 3600, 600, field=field, time=time)
    assert "period" in tidewright("reference", job, expect=2).stderr


@pytest.mark.parametrize(
    ("parameters", "release", "word"),
    [
        ({"friction_velocity": 0.3, "boundary_layer_height": 500}, {}, "heat_flux"),
        ({"friction_velocity": 0.3, "heat_flux": 0}, {}, "boundary_layer"),
        ({"stress_x": 0.1, "heat_flux": 0}, {}, "stress_y"),
        (layer(500, 0.3) | {"mixing_time_s": 60}, {}, "no use"),
        (layer(500, 0.3) | {"friction_velocity": "t"}, {}, "levels"),
        ({"density": 2.5}, {"diameter": 1e-5}, "kg/m3"),
        ({"density": 2500}, {"diameter": 10}, "metres"),
        ({"density": 2500}, {"diameter": {"median": 1e-5, "sigma": 0.4}}, "geometric"),
        ({"density": 2500}, {}, "no diameter"),
        ({}, {"diameter": 1e-5}, "density"),
        ({"diameter": 1e-5}, {}, "density"),
        ({"dry_velocity": -0.01}, {}, "outside"),
        ({"surface_resistance": 100}, {}, "turbulence"),
        ({"rain": 1, "rain_top": 3000}, {}, "washout"),
        ({"rain": 1, "washout": [5e-5, 0.8]}, {}, "rain_top"),
        (RAIN | {"rain": 1, "washout": [0.8, 5e-5]}, {}, "[A, B]"),
        (RAIN | {"rain": 1, "rainout": [5e-5, 0.8]}, {}, "cloud_base"),
    ],
)
def test_mistakes(tmp_path, parameters, release, word):
    assert word in tidewright("reference", write_job(tmp_path, parameters, PUFF | release, 600, 300), expect=2).stderr
