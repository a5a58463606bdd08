"""A seed starts where and when its table says, or the table is refused. Python and seed files agree."""

import io
import re
from datetime import timedelta

import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import xarray as xr
from python_fields import QUIET, box, globe

RUN = {"start": "2020-01-01", "runtime": "2d", "step": "10min"}
START, NOON = "2020-01-01T00:00", "2020-01-01T12:00"


@pytest.fixture
def from_file(tmp_path):
    def traced(text, field=None, **particles):
        (globe() if field is None else field).to_netcdf(tmp_path / "wind.nc")
        (tmp_path / "seeds.csv").write_text(text)
        particles["file"] = tmp_path / "seeds.csv"
        job = {"field": {"files": [tmp_path / "wind.nc"]}, "time": RUN, "physics": {"name": "rk4"}}
        return starts(tw.reference(job | {"particles": particles}))

    return traced


def from_python(text, field=None):
    return starts(tw.trace("rk4", globe() if field is None else field, pd.read_csv(io.StringIO(text)), **RUN, **QUIET))


@pytest.fixture(params=["file", "python"])
def either(request, from_file):
    return from_file if request.param == "file" else from_python


def starts(result):
    first = result.isel(obs=0)
    x, y = ("lon", "lat") if "lon" in first else "xy"
    times = first.time.dt.strftime("%Y-%m-%dT%H:%M")
    return list(zip(first[x].values, first[y].values, first.z.values, times.values, strict=True))


REFUSED = {
    "y,x,lon,lat,z\n30,11,10,20,500": "`lon`",
    "y,x,nav_lon,nav_lat,z\n30,11,10,20,500": "`nav_lon`",
    "lon,lat,z,level\n10,20,500,850": "`level`",
    "lon,lat,z,time,hour\n10,20,500,2020-01-01,12:00": "`hour`",
    "lon,lat,z,time,hour\n10,20,500,2020-01-01,12": "`hour`",
    "lon,lat,z,time,at\n10,20,500,2020-01-01,6 pm": "`at`",
    "lon,lat,z,time,minute\n10,20,500,2020-01-01 12,30": "`minute`",
    "lon,lat,z,time,hour\n" + "10,20,500,2020-01-01,0\n" * 150 + "10,20,500,2020-01-01,6": "`hour`",
    "lon,lat,z,time,at\n" + "10,20,500,2020-01-01,00:00\n" * 150 + "10,20,500,2020-01-01,06:00": "`at`",
    "lon,lat,z,time,release_time\n10,20,500,2020-01-01,2020-01-02": "`release_time`",
    "lon,lat,z,time,tz\n10,20,500,2020-01-01 12:00,CET": "time zone",
    "lon,lat,z,time,UTC offset\n10,20,500,2020-01-01 12:00,-5": "time zone",
    "lon,EW,lat,z\n10,E,20,500\n10,W,20,500": "hemisphere",
    "lon,lat,side,z\n10,20,S,500": "hemisphere",
    "lon,lat,z,time\n10,20,500,2020 01 02 06 10": "cannot be read",
    "lon,lat,z,time\n10,20,500,2020-01-02_06-10": "cannot be read",
    "lon,lat,z,time\n10,20,500,2020-01-02 06:00 10": "cannot be read",
    "lon,lat,z,date\n10,20,500,20200102_06": "`date`",
    "lon,lat,z,release_date\n10,20,500,06Z02JAN2020": "`release_date`",
    "lon,lat,z,year,month,day,hour\n10,20,500,20,1,2,6": "`year`",
} | {
    f"lon,lat,z,{heading}\n10,20,500,43200": re.escape(f"`{heading}`")
    for heading in ("release_time", "time_s", "startTime", "t0", "delay", "release [s]", "hours", "Date (yy-mm-dd)")
}


@pytest.mark.parametrize("table", REFUSED, ids=lambda table: table[:60])
def test_a_column_that_would_move_a_seed_is_not_ignored(either, table):
    with pytest.raises(tw.BadInput, match=REFUSED[table]):
        either(table)


@pytest.mark.parametrize(
    ("headings", "cells", "time"),
    [
        ("name,station,mass_kg,elevation", "W,10385,2.5,48", START),
        ("release_id,start_mass,half_life_days,kg/day,T,shift", "3,1.5,8,20,280,day", START),
        ("end_lon,end_lat,release,wind", "11,21,R1,S", START),
        ("EW,NS", "E,N", START),
        ("time,date,hour,tz", "2020-01-01 12:00,2020-01-01,12,UTC", NOON),
        ("time,tz,zone", "2020-01-01T13:00+01:00,CET,32", NOON),
        ("time,hour,duration,end_time", "2020-01-01,0,12:00,2020-01-02 06:00", START),
        ("time", "2020-01-01T02:00-10", NOON),
        ("time", "2020-01-01T14+02", NOON),
    ],
)
def test_ordinary_columns_change_nothing(either, headings, cells, time):
    assert either(f"lon,lat,z,{headings}\n10,20,500,{cells}\n") == [(10, 20, 500, time)]


def test_the_job_chooses_between_rivals(from_file):
    table = "y,x,lon,lat,z\n30,11,10,20,500\n"
    assert from_file(table, columns={"x": "lon", "y": "lat"}) == [(10, 20, 500, START)]
    assert from_file(table, columns={"x": "x", "y": "y"}) == from_file(table, box()) == [(11, 30, 500, START)]


def test_an_index_of_cells_does_not_rival_degrees_but_one_of_degrees_rivals_cells():
    cells = pd.DataFrame({"y": [30], "x": 11, "lon": 10, "lat": 20, "z": 500})
    assert starts(tw.trace("rk4", globe(), cells.set_index(["y", "x"]), **RUN, **QUIET)) == [(10, 20, 500, START)]
    with pytest.raises(tw.BadInput, match="both `lon` and `x`"):
        tw.trace("rk4", globe(), cells.set_index(["lon", "lat"]), **RUN, **QUIET)


def test_every_heading_of_a_role_counts_alike(either, from_file):
    surface = globe().isel(level=[0]).assign_coords(level=("level", [0.5], {"units": "m", "positive": "down"}))
    assert either("lon,lat,depth\n10,20,1000\n", surface) == [(10, 20, 1000, START)]
    with pytest.raises(tw.BadInput, match="gives times too"):
        from_file(f"lon,lat,z,Time\n10,20,500,{NOON}\n", release=START)


def test_a_depth_is_no_height(either):
    with pytest.raises(tw.BadInput, match="`depth` points down"):
        either("x,y,depth\n1000,1000,10\n", box())


@pytest.mark.parametrize(
    ("field", "name", "sound", "other"),
    [
        (globe, "z", {"units": "mbar"}, {"units": "Pa"}),
        (globe, "z", {"units": "hPa", "positive": "up"}, {"units": "m"}),
        (globe, "x", {"units": "degree_E"}, {"units": "radian"}),
        (box, "x", {"units": "metres"}, {"units": "km"}),
        (box, "z", {"positive": "Up"}, {"positive": "down"}),
        (globe, "mass", {"units": "kg"}, {"units": "g"}),
    ],
)
def test_the_attributes_of_an_array_count(field, name, sound, other):
    def traced(attributes):
        seeds = xr.Dataset({key: ("n", [value]) for key, value in {"x": 10, "y": 20, "z": 500, "mass": 2}.items()})
        seeds[name].attrs = attributes
        return starts(tw.trace("atmosphere", field(), seeds, **RUN, **QUIET))

    assert traced(sound) == [(10, 20, 500, START)]
    with pytest.raises(tw.BadInput, match=f"`{name}` has {next(iter(other))} ?="):
        traced(other)


def test_times_that_a_physics_in_cpp_is_offered_are_still_noticed(tmp_path):
    (tmp_path / "mine.cpp").write_text("")
    with pytest.raises(tw.BadInput, match="`release_time` is named like the time"):
        tw.trace(tmp_path / "mine.cpp", globe(), {"lon": [10], "lat": 20, "z": 500, "release_time": 60}, **RUN, **QUIET)


def test_a_duration_takes_the_unit_of_its_parameter():
    def traced(**parameters):
        return tw.trace("atmosphere", globe(), lon=10, lat=20, z=500, parameters=parameters, **RUN, **QUIET)

    assert traced(half_life_days=timedelta(days=1)).mass[0, -1] == pytest.approx(0.25)
    assert traced(max_age_days=np.timedelta64(3, "h")).time.max() == np.datetime64("2020-01-01T03")
    with pytest.raises(tw.BadInput, match="give it as a number"):
        traced(cape_min=timedelta(hours=1))
