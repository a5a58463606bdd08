"""Rain and clouds are read as their files mean them, or the job is refused with advice that works."""

import eccodes
import numpy as np
import pytest
import tidewright as tw
import xarray as xr
from flat_air import air, result, write_job
from harness import tidewright
from test_dispersion_inputs import PUFF, RAIN, millimetres, on_grib, rained

OWN = "import tidewright as tw\nown = tw.physics(tw.atmosphere.dispersion)\n"
HOURLY = {"record_every": "1h"}


def refusal(job):
    return tidewright("reference", job, expect=2).stderr


@pytest.mark.parametrize(
    ("name", "said", "is_all"),
    [
        ("tp", {}, True),
        ("r", {"long_name": "Total precipitation"}, True),
        ("r", {"standard_name": "precipitation_flux"}, True),
        ("PRECT", {"long_name": "Total (convective and large-scale) precipitation rate (liq + ice)"}, True),
        ("r", {"long_name": "stratiform+convective rain"}, True),
        ("r", {"long_name": "Rain, including showers"}, True),
        ("r", {"long_name": "Large-scale (non-convective) precipitation"}, False),
        ("r", {"long_name": "Total (convective and large-scale) rain, minus the convective"}, False),
        ("lsp", {}, False),
        ("tp", {"long_name": "Large-scale precipitation"}, False),
        ("RAINNC", {"description": "ACCUMULATED TOTAL GRID SCALE PRECIPITATION"}, False),
    ],
)
def test_convective_rain_counts_once(tmp_path, name, said, is_all):
    ds = air([0, 3], cp=(2, "mm/h", {"long_name": "TOTAL CUMULUS PRECIPITATION"}), **{name: (3, "mm/h", said)})

    def job(**rains):
        return write_job(tmp_path, RAIN | rains, PUFF | {"count": 1}, 3600, 600, ds)

    assert millimetres(job(rain=name)) == pytest.approx([3])
    if is_all:
        assert "count twice" in refusal(job(rain=name, convective_rain="cp"))
        assert "count twice" in refusal(job(rain="cp", convective_rain=name))
    else:
        assert millimetres(job(rain=name, convective_rain="cp")) == pytest.approx([5])
        assert "count twice" in refusal(job(rain=name, convective_rain=name))


def test_nor_does_it_count_twice_in_python(tmp_path):
    air([0, 3], cp=(2, "mm/h"), tp=(3, "mm/h")).to_netcdf(tmp_path / "air.nc")
    field = {"files": [str(tmp_path / "air.nc")], "wind": ["u", "v", "w"], "surface_pressure": "sp"}
    keys = {"x": 0.0, "y": 0.0, "z": 9e4, "runtime": "1h", "step": "1h"}
    with pytest.raises(tw.BadInput, match="count twice"):
        tw.trace(tw.atmosphere.dispersion, field, parameters=RAIN | {"rain": "tp", "convective_rain": "cp"}, **keys)


@pytest.mark.parametrize("sense", [1, -1])
def test_a_reset_far_from_the_particles_is_refused(tmp_path, sense):
    ds = air(range(5), tp=([0, 1, 3, 4, 6], "mm"))
    ds.tp[:, 2, 2] = [0, 10, 30, 30, 0]  # after the run
    assert abs(millimetres(rained(tmp_path, ds, sense * 3 * 3600, periods={"tp": "running"}))).sum() == pytest.approx(4)
    ds.tp[3, 2, 2] = 0
    assert "was reset" in refusal(rained(tmp_path, ds, sense * 3 * 3600, periods={"tp": "running"}))


def test_a_reset_in_a_later_member_fails_where_particles_meet_it(tmp_path):
    air(range(4), tp=([0, 3, 2.5, 4], "mm")).to_netcdf(tmp_path / "other.nc")
    field = {"files": ["air.nc", "other.nc"], "periods": {"tp": "running"}}
    job = rained(tmp_path, air(range(4), tp=([0, 1, 3, 4], "mm")), **field)
    assert "was reset" in tidewright("reference", job, expect=1).stderr


@pytest.mark.parametrize("said", [{"cell_methods": "time: mean"}, {"long_name": "hourly mean rain"}])
def test_a_mean_that_keeps_its_label_keeps_its_hour(tmp_path, said):
    def job(units, ends, **field):
        ds = air(range(4), tp=([0, 2, 0, 0], units, said))
        ds["time_bnds"] = (("time", "two"), ds.time.values[:, None] + ends)
        return rained(tmp_path, ds, time_coordinate="time", **field)

    assert millimetres(job("mm/h", [-1, 0])) == pytest.approx([2, 0, 0], abs=1e-5)
    assert "over what period" in refusal(job("mm", [-1, 0]))
    assert millimetres(job("mm", [-1, 0], periods={"tp": "1h"})) == pytest.approx([2, 0, 0], abs=1e-5)
    assert "contradicts" in refusal(job("mm", [-1, 0], periods={"tp": "10min"}))
    assert "period's end" in refusal(job("mm/h", [0, 1]))
    assert "period's end" in refusal(job("mm/h", [0, 1], periods={"tp": "1h"}))


@pytest.mark.parametrize("source", [None, "own.py"])
@pytest.mark.parametrize("options", [[], ["--fast"]])
def test_a_clear_sky_ends_no_particle(tmp_path, source, options):
    """The cloud takes twice what the rain below it does. It has a gap, and is gone in the third hour."""
    ds = air(range(4), base=([500, 500, np.nan, np.nan], "m"), top=(3000, "m"))
    ds.base[:, 1, 1] = ds.top[:, 1, 1] = np.nan
    parameters = RAIN | {"rain": 1, "cloud_base": "base", "rain_top": "top", "rainout": [2e-4, 1]}
    (tmp_path / "own.py").write_text(OWN)
    sections = {"physics": {"source": source}, "field": {"scalars": ["base", "top"]}} if source else {}
    release = {"place": [1e5, 1e5], "height": 1000, "count": 40}
    job = write_job(tmp_path, parameters, release, 3 * 3600, 600, ds, time=HOURLY, **sections)
    tidewright("reference", job, *options, "-o", tmp_path / "out.nc")
    with xr.open_dataset(tmp_path / "out.nc") as paths:
        taken = -np.diff(np.log(paths.mass.squeeze().values)) / 0.36
    assert taken == pytest.approx(np.tile([2, 2, 1], (40, 1)))


def write_hours(folder, hours, files):
    """A forecast as GFS has it: no sum at hour 0, and then sums from the start. `hours` gives their millimetres."""

    def message(value, **keys):
        handle = eccodes.codes_grib_new_from_samples("regular_ll_pl_grib2")
        for key, each in ({"centre": "kwbc", "dataDate": 20200101, "dataTime": 0} | keys).items():
            eccodes.codes_set(handle, key, each)
        eccodes.codes_set_values(handle, np.full(eccodes.codes_get_size(handle, "values"), float(value)))
        whole = eccodes.codes_get_message(handle)
        eccodes.codes_release(handle)
        return whole

    for hour, total in hours.items():
        messages = [
            message(280 * (name == "t"), shortName=name, level=level, step=hour)
            for name in "uvt"
            for level in (1000, 500)
        ]
        messages.append(message(1e5, typeOfLevel="surface", shortName="sp", step=hour))
        if total is not None:
            messages.append(
                message(total, typeOfLevel="surface", stepType="accum", shortName="tp", stepRange=f"0-{hour}")
            )
        with (folder / files.format(hour)).open("ab") as file:
            file.write(b"".join(messages))


@pytest.mark.parametrize("files", ["air.grib", "air{}.grib"])
def test_a_forecast_needs_no_sum_at_its_start(tmp_path, files):
    write_hours(tmp_path, {0: None, 1: 3, 2: 4, 3: 6}, files)
    job = on_grib(tmp_path, RAIN | {"rain": "tp"}, PUFF | {"count": 1})
    text = job.read_text().replace("air.grib", "air*.grib")
    job.write_text(text)
    assert millimetres(job) == pytest.approx([3, 1, 2], abs=1e-4)
    assert result(job, "--set", 'time.runtime="1h"').mass.min() == pytest.approx(np.exp(-3 * 0.36))
    job.write_text(text.replace("[field]", '[field]\nperiods = { tp = "running" }'))
    assert "leave out that time" in refusal(job)


def test_but_it_needs_every_later_one(tmp_path):
    write_hours(tmp_path, {0: None, 1: None, 2: 4, 3: 6}, "air.grib")
    assert "has no snapshot" in refusal(on_grib(tmp_path, RAIN | {"rain": "tp"}, PUFF))
