"""Tables of releases and samples are judged as seed files are, and a wind's own words are heard."""

from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import tidewright as tw
from harness import tidewright
from test_honest_maps import GRID, START, STILL, air, in_a_folder, trace

__all__ = ["in_a_folder"]
DAY = np.timedelta64(1, "D")
SOURCES = {"name": ["kiln", "mill"], "lon": [5, 6], "lat": [1, 2], "height": [10, 10], "mass": [1, 2]}
SAMPLE = {"radius": 50e3, "window": "12h"}


def with_row(*cells):
    return pd.concat([pd.DataFrame(SOURCES), pd.DataFrame([cells], columns=list(SOURCES))], ignore_index=True)


def released(table, **keys):
    table.to_csv("sources.csv", index=False)
    return trace(releases=[{"file": "sources.csv"}], count=len(table), **keys)


def sampled(table, **keys):
    pd.DataFrame(table).to_csv("samples.csv", index=False)
    release = {"name": "a", "place": [5, 1], "height": 10, "mass": 1.0, "count": 1}
    return trace(releases=[release], parameters=STILL, sample=SAMPLE | {"file": "samples.csv"} | keys)


@pytest.mark.parametrize("row", [("Total", 11, 3, 20, 3), ("Mean", 5.5, 1.5, 10, 1.5), ("Grand total", 5, 0, 0, 3)])
def test_a_summary_is_no_release(row):
    with pytest.raises(tw.BadInput, match="totals or the means"):
        released(with_row(*row))


def with_top_row(*cells):
    return with_row(*cells).iloc[[2, 0, 1]]


@pytest.mark.parametrize("row", [("Total", 11, 3, 20, 3), ("Mean", 5.5, 1.5, 10, 1.5), ("Grand total", 5, 0, 0, 3)])
def test_nor_is_one_at_the_top(row):
    with pytest.raises(tw.BadInput, match="means of those below"):
        released(with_top_row(*row))


def test_nor_is_that_a_station_or_a_seed():
    table = with_top_row("Total", 11, 3, 20, 3)
    with pytest.raises(tw.BadInput, match="means of those below"):
        sampled(table)
    table[["name", "lon", "lat"]].assign(z=9e4).to_csv("seeds.csv", index=False)
    air().to_netcdf("air.nc")
    Path("job.toml").write_text(
        'field = { files = ["air.nc"], wind = ["u", "v"] }\n'
        'time = { runtime = "1h", step = "1h" }\n'
        'physics = { name = "rk4" }\n'
        'particles = { file = "seeds.csv" }\n'
    )
    assert "means of those below" in tidewright("reference", "job.toml", expect=2).stderr


@pytest.mark.parametrize("row", [("Total refinery", 11, 3, 20, 3), ("forge", 11, 3, 20, 3), ("Total", 7, 3, 20, 4)])
def test_a_place_at_the_top_may_resemble_one(row):
    assert released(with_top_row(*row)).mass.isel(obs=0).sum() == 3 + row[-1]
    assert sampled(with_top_row(*row)).sizes["sample"] == 6


def test_nor_is_it_a_station():
    with pytest.raises(tw.BadInput, match="totals or the means"):
        sampled(with_row("Total", 11, 3, 20, 3))


@pytest.mark.parametrize("row", [("Total refinery", 7, 3, 20, 3), ("forge", 11, 3, 20, 3)])
def test_a_place_may_resemble_one(row):
    assert released(with_row(*row)).mass.isel(obs=0).sum() == 6
    assert sampled(with_row(*row)).sizes["sample"] == 6


@pytest.mark.parametrize(
    ("columns", "words"),
    [
        ({"sampled": ["2020-01-02 01:00", "2020-01-02 04:00"]}, "holds the time"),
        ({"a": 2020, "b": 1, "c": 2}, "make a date"),
        ({"time": "2020-01-02", "filled": ["01:00", "04:00"]}, "time of day"),
        ({"side": ["N", "S"]}, "like a hemisphere"),
    ],
)
def test_a_samples_other_columns_are_judged_by_their_values(columns, words):
    with pytest.raises(tw.BadInput, match=words):
        sampled(SOURCES | columns)


def test_harmless_ones_are_ignored():
    columns = {"time": "2020-01-02 12:00", "analysed": "2020-03-01", "ch4": [1999.5, 2020], "quality": ["N", "S"]}
    assert sampled(SOURCES | columns).sizes["sample"] == 2
    assert sampled(SOURCES | {"established": "1958-03-29"}).sizes["sample"] == 4
    assert sampled(SOURCES | {"lat": [1, -2], "side": ["N", "S"]}).lat.min() == -2


@pytest.mark.parametrize("levels", [{"sigma": [0, 1]}, {"pressure": [1000, 500, 0]}])
def test_a_column_needs_no_kernel(levels):
    table = {"lon": [5], "lat": 1, "time": "2020-01-02 12:00", "xco2": 411.2, "xch4": 1.9}
    with pytest.raises(tw.BadInput, match=r"sigma = \[0, 1\]"):
        sampled(table)
    assert sampled(table, **levels).mixing_ratio.item(0) == pytest.approx(9.80665 / 1e5 / (np.pi * 50e3**2), rel=1e-4)
    for stem, words in (("w", "columns such as kernel_0"), ("ak", "kernel")):
        with pytest.raises(tw.BadInput, match=words):
            sampled(table | {f"{stem}{n}": 0.5 for n in range(3)}, **levels)


def test_an_inventory_of_lone_particles_is_no_pulse():
    def rows(counts, masses=1):
        table = pd.DataFrame({"lon": np.linspace(1, 19, 200), "lat": 0, "height": 10, "mass": masses, "count": counts})
        table.assign(**{"from": START, "until": START + DAY}).to_csv("rows.csv", index=False)
        return [{"file": "rows.csv"}]

    for keys in ({"record_every": "1h"}, {"grid": GRID | {"every": "6h"}}):
        with pytest.raises(tw.BadInput, match="count of 2 or more"):
            trace(releases=rows(1), **keys)
    assert trace(releases=rows(1), grid=GRID | {"every": "1d"}).g.sum() == 200 * 43_200
    assert trace(releases=rows(2), record_every="1h").sizes["trajectory"] == 400
    tail = rows([50] * 20 + [1] * 180, [100] * 20 + [1] * 180)
    assert trace(releases=tail, record_every="1h").sizes["trajectory"] == 1180


def drifted(ds, **field):
    ds.to_netcdf("flat.nc")
    ends = trace("rk4", {"files": ["flat.nc"], "wind": ["u", "v"]} | field, lon=5, lat=0, z=ds.lev[1].item())
    return np.radians(ends.lon.values.ravel()[-1] - 5) * 6371229 / 86400


@pytest.mark.parametrize(
    ("said", "is_mean"),
    [
        ({"long_name": "daily mean wind"}, True),
        ({"long_name": "Time-averaged wind"}, True),
        ({"comment": "24-hour average"}, True),
        ({"long_name": "24hr mean wind"}, True),
        ({"long_name": "mean daily wind"}, True),
        ({"long_name": "wind, averaged over 24 hours"}, True),
        ({"long_name": "ensemble mean of the mean zonal wind of each day"}, True),
        ({"long_name": "ensemble mean wind"}, False),
        ({"long_name": "daily wind above mean sea level, averaged over all members"}, False),
        ({"long_name": "depth-averaged wind, once a day"}, False),
        ({"long_name": "wind, for the daily mean", "cell_methods": "time: point"}, False),
    ],
)
def test_a_mean_that_is_declared_only_in_words_is_in_doubt(said, is_mean):
    ds = air().drop_vars("sp").assign_coords(time=("time", np.arange(6.0), {"units": "days since 2020-01-01"}))
    ds["u"] = (ds.u + ds.time).assign_attrs(ds.u.attrs | said)
    ds.v.attrs |= said
    ds["time_bnds"] = (("time", "two"), ds.time.values[:, None] + [-1, 0])
    if is_mean:
        with pytest.raises(tw.BadInput, match='time_coordinate="time_bnds"'):
            drifted(ds)
        assert drifted(ds, time_coordinate="time_bnds") == pytest.approx(2)
    assert drifted(ds, **({"time_coordinate": "time"} if is_mean else {})) == pytest.approx(1.5)
    ds["time_bnds"] = ds.time_bnds + 0.5
    assert drifted(ds) == pytest.approx(1.5)


@pytest.mark.parametrize(
    ("words", "has_depths", "is_sea"),
    [
        ("wind-driven ocean current", False, True),
        ("ocean current due to the wind", True, True),
        ("repaired current", False, True),
        ("wind over the ocean", False, False),
    ],
)
def test_a_current_is_of_the_sea_whatever_drives_it(words, has_depths, is_sea):
    ds = air(-0.2).drop_vars("sp")
    ds = ds.assign_coords(lev=("lev", [0.0, 10, 50, 100], {"units": "m", "positive": "down" if has_depths else "up"}))
    for name, way in (("u", "eastward"), ("v", "northward")):
        ds[name][..., 6:] = -30
        ds[name].attrs["long_name"] = f"{way} {words}"
    if is_sea:
        with pytest.raises(tw.TidewrightError, match="no current flows"):
            drifted(ds)
    else:
        assert drifted(ds) == pytest.approx(-0.2)
