"""A seed starts where and when its table says, or the table is refused. Python and seed files agree."""

import io
import random
import re
from datetime import timedelta

import model_levels as model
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
    "lon,a,lat,b,z\n10,E,20,S,500": "hemisphere",
    "lon,lat,side,z\n10,20,S,500": "hemisphere",
    "lon,lat,z,emisfero\n10,20,500,S\n11,20,500,N": "hemisphere",
    "lon,lat,z,lado\n10,20,500,W\n11,20,500,E": "hemisphere",
    **{
        f"lon,lat,z,site\n4,11,500,Total refinery\n7,13,500,{second}\n11,24,500,{last}": "total"
        for second, last in [("Total depot", "Grand Total"), ("farm", "Total:"), ("farm", "Total emissions")]
    },
    **{
        f"lon,lat,z,site\n4,11,500,mill\n7,13,500,farm\n11,24,500,{last}": "total"
        for last in ("Gesamtergebnis", "Totale complessivo", "Totaal")
    },
    **{
        f"lon,lat,z,site\n4,11,400,mill\n8,13,600,farm\n6,12,500,{last}": "total"
        for last in ("Gesamtergebnis", "Totale complessivo", "Eindtotaal")
    },
    "lon,lat,z,q\n10,20,500,W\n11,20,500,E": "hemisphere",
    **{
        f"lon,lat,z,{name}\n10,20,500,W": "hemisphere"
        for name in ("GPSLongitudeRef", "LongDir", "EorW", "hemis", "WE_flag")
    },
    "lon,lat,z,time\n10,20,500,2020 01 02 06 10": "cannot be read",
    "lon,lat,z,time\n10,20,500,2020-01-02_06-10": "cannot be read",
    "lon,lat,z,time\n10,20,500,2020-01-02 06:00 10": "cannot be read",
    "lon,lat,z,h\n10,20,500,0\n10,20,500,6": "`h`",
    "lon,lat,z,h\n10,20,500,6\n10,20,500,18": "`h`",
    "lon,lat,z,d\n10,20,500,1.5\n10,20,500,0": "`d`",
    "lon,lat,z,kind\n10,20,300,total PM\n11,21,310,total PM\n21,41,610,Total": "totals",
    "lon,lat,z,site\n10,20,300,a\n10,20,310,b\n10,20,305,mean": "means",
    "lon,lat,z,site\n10,20,300,a\n11,21,310,b\n21,41,610,Total": "totals",
    "lon,lat,z,site\n10,20,300,a\n11,21,310,b\n10.5,20.5,305,mean": "means",
    "lon,lat,z\n" + "1,0.25,500\n" * 120 + "120,30,500": "totals",
    "lon,lat,z,date\n10,20,500,20200102_06": "`date`",
    "lon,lat,z,release_date\n10,20,500,06Z02JAN2020": "`release_date`",
    "lon,lat,z,year,month,day,hour\n10,20,500,20,1,2,6": "`year`",
} | {
    f"lon,lat,z,{heading}\n10,20,500,43200": re.escape(f"`{heading}`")
    for heading in (
        "release_time",
        "time_s",
        "startTime",
        "t0",
        "delay",
        "release [s]",
        "hours",
        "day/month",
        "start_t_h",
        "emission_time",
        "Date (yy-mm-dd)",
    )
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
        ("emission,co2_t_yr,tonnes/year,eggs/day,valid,pld_days,sink_time", "1,2,3,4,1,30,5", START),
        ("time,season,element,settling_time", "2020-01-01,W,S,3.5", START),
        ("habitat", "S", START),
        ("time,date,hour,tz", "2020-01-01 12:00,2020-01-01,12,UTC", NOON),
        ("time,tz,zone", "2020-01-01T13:00+01:00,CET,32", NOON),
        ("time,hour,duration,end_time", "2020-01-01,0,12:00,2020-01-02 06:00", START),
        ("time,time_in_air,sunshine_hours", "2020-01-01,3600,7.5", START),
        ("time", "2020-01-01T02:00-10", NOON),
        ("time", "2020-01-01T14+02", NOON),
    ],
)
def test_ordinary_columns_change_nothing(either, headings, cells, time):
    assert either(f"lon,lat,z,{headings}\n10,20,500,{cells}\n") == [(10, 20, 500, time)]


@pytest.mark.parametrize(
    ("heading", "cells"),
    [("h", (2, 10, 30)), ("h", (0, 10, 100)), ("H", (0, 6, 6)), ("h", (0, 0, 0)), ("site", ("Total", "b", "c"))],
)
def test_heights_are_no_hours_and_places_may_add_up(either, heading, cells):
    rows = "".join(f"{10 * n},{n},500,{cell}\n" for n, cell in enumerate(cells, 1))
    assert either(f"lon,lat,z,{heading}\n{rows}") == [(10 * n, n, 500, START) for n in (1, 2, 3)]


def test_an_unknown_word_is_no_hemisphere_where_the_wind_has_only_one(either):
    rows, places = "\n40,41,500,W\n40,41,500,E\n", [(40, 41, 500, START)] * 2
    assert either("lon,lat,z,lado" + rows, globe().sel(lon=slice(0, 100))) == places
    assert either("lon,lat,z,label" + rows) == places


def test_banks_and_coasts_are_no_hemispheres(either):
    for heading, (one, other) in {"bank": "NS", "activo": "SN", "coast": "EW"}.items():
        assert either(f"lon,lat,z,{heading}\n2,41,500,{one}\n2,41,500,{other}\n") == [(2, 41, 500, START)] * 2


@pytest.mark.parametrize(
    ("places", "labels"),
    [
        ([(10, 2, 500), (10, 2, 400), (10, 2, 450)], ["total PM"] * 3),
        ([(10, 2, 500)] * 3, ["ozone", "soot", "total PM"]),
        ([(0, 0, 500), (0, 0, 450), (0, 0, 400)], ["ships", "roads", "all"]),
        ([(1, 0, 500), (2, 0, 500), (3, 0, 500)], ["all"] * 3),
        ([(1, 1, 500), (3, 3, 500), (2, 2, 500)], ["Total depot", "farm", "Total refinery"]),
    ],
)
def test_a_seed_may_have_a_label_such_as_total(either, places, labels):
    rows = "".join(f"{x},{y},{z},{label}\n" for (x, y, z), label in zip(places, labels, strict=True))
    assert either(f"lon,lat,z,kind\n{rows}") == [(*place, START) for place in places]


def test_an_altitude_is_no_height_above_the_ground():
    def metres(value, **said):
        return xr.DataArray(value, attrs={"units": "m", **said})

    def traced(**seeds):
        return starts(tw.trace("rk4", field, **seeds, **RUN, **QUIET))

    field = box()
    field.z.attrs["standard_name"] = "height"
    assert traced(x=9, y=9, z=metres(10, standard_name="height")) == traced(x=9, y=9, z=metres(10, long_name="z"))
    for z in (metres(10, standard_name="altitude"), metres(0, long_name="height above sea level")):
        for seeds in ({"x": 9, "y": 9, "z": z}, {"releases": [{"name": "a", "place": [9, 9, z], "count": 1}]}):
            with pytest.raises(tw.BadInput, match="counted from the sea"):
                traced(**seeds)


def test_a_letter_between_the_degrees_is_a_hemisphere(from_file):
    with pytest.raises(tw.BadInput, match="like a hemisphere"):
        from_file("lon,q,lat,z\n10,W,20,500\n")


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


def test_degrees_are_not_metres_on_a_flat_field(either):
    with pytest.raises(tw.BadInput, match="`lon` is named like degrees"):
        either("lon,lat,z\n5,50,10\n", box())


def test_the_units_of_a_keys_value_count():
    def traced(units):
        release = {"name": "a", "place": [10, 20, xr.DataArray(500, attrs={"units": units})], "count": 1}
        return starts(tw.trace("rk4", globe(), releases=[release], **RUN, **QUIET))

    assert traced("hPa") == [(10, 20, 500, START)]
    with pytest.raises(tw.BadInput, match=r"place\[2\]` has units"):
        traced("m")
    hours = {"half_life_days": xr.DataArray(12, attrs={"units": "h"})}
    with pytest.raises(tw.BadInput, match="half_life_days` has units"):
        tw.trace("atmosphere", globe(), lon=10, lat=20, z=500, parameters=hours, **RUN, **QUIET)


@pytest.mark.parametrize(
    ("times", "run"),
    [
        (pd.to_datetime(["2020-01-02 09:00", "2020-01-02 12:00"]), {"end": "2020-01-01"}),
        (["2020-01-02 9:00", "2020-01-02 12:00"], {"runtime": "6h"}),
        (["02.01.2020 9:00", "2 Jan 2020 12:00"], {"end": "2020-01-03"}),
        (["2020-01-02T18:00+09:00", "2020-01-02T12:00Z"], {"runtime": "-6h"}),
    ],
)
def test_a_run_starts_with_the_seed_that_leaves_first(times, run):
    result = tw.trace("rk4", globe(), lon=10, lat=20, z=500, time=times, step="1h", **run, **QUIET)
    assert [each[3] for each in starts(result)] == ["2020-01-02T09:00", "2020-01-02T12:00"]


def test_receptors_have_a_seed_files_dates_and_names_in_utf_8(tmp_path):
    def traced(encoding):
        (tmp_path / "sites.csv").write_text("name,lon,lat,z,time\nUtö,10,20,500,01.01.2020 12:00\n", encoding)
        return tw.trace("rk4", globe(), releases=[{"file": tmp_path / "sites.csv", "count": 1}], **RUN, **QUIET)

    assert (starts(result := traced("utf-8")), result.tidewright_releases) == ([(10, 20, 500, NOON)], "Utö")
    with pytest.raises(tw.BadInput, match="line 2: name: is not in UTF-8"):
        traced("cp1252")


def test_a_count_alone_fills_a_mesh_evenly_and_no_seed_is_redrawn_off_it():
    """A ring whose outer half is too high for the seeds of the second job, round a hole that no check finds."""
    radius, angle = np.meshgrid([130, 400, 500, 16000], np.radians(np.arange(0, 361, 10)), indexing="ij")
    mesh = xr.Dataset(coords={"time": pd.date_range("2020-01-01", periods=2), "lev": [1.0, 2.0]})
    for name, values in (("x", radius * np.cos(angle)), ("y", radius * np.sin(angle))):
        mesh.coords[name] = (
            ("j", "i"),
            values.round(6),
            {"units": "m", "standard_name": f"projection_{name}_coordinate"},
        )
    mesh["ground"] = (("j", "i"), np.where(radius >= 500, 500.0, 0), {"units": "m"})
    heights = np.broadcast_to(mesh.ground.values + np.array([10.0, 1000])[:, None, None], (2, 2, *radius.shape))
    for name, values, units in (("heights", heights, "m"), ("u", 0 * heights, "m/s"), ("v", 0 * heights, "m/s")):
        mesh[name] = (("time", "lev", "j", "i"), values, {"units": units})
    how = {"wind": ["u", "v"], "wind_along": "east and north", "level_heights": "heights", "ground_height": "ground"}
    how |= {"runtime": "1h", "step": "1h", "count": 2000} | QUIET

    valley = tw.trace("rk4", mesh, region=[[-9900, 10100], [100, 101], [50, 100]], **how)
    assert (valley.status == 1).all() and np.hypot(valley.x, valley.y).max() < 500
    whole = tw.trace("rk4", mesh, **how)
    assert (whole.status == 1).all()
    assert (np.hypot(whole.x, whole.y) < 8000).mean() == pytest.approx(0.25, abs=0.03)


def test_a_model_levels_number_is_not_taken_for_pascals(tmp_path):
    model.write_cf(tmp_path / "a.nc")
    run = {"lon": 5, "lat": 45, "runtime": "1h", "step": "1h", "outside": "drop"} | QUIET
    assert tw.trace("rk4", tmp_path / "a.nc", level=50_000, **run).z[0, 0] == 50_000
    with pytest.raises(tw.BadInput, match="model level's number"):
        tw.trace("rk4", tmp_path / "a.nc", level=[50_000, 5], **run)


@pytest.mark.parametrize("number", range(12))
def test_a_generated_table_gives_its_seeds_both_ways(from_file, number):
    draw = random.Random(number)
    rows = range(draw.choice([1, 3, 130]))
    places = [(draw.randrange(170), draw.randrange(-70, 70) / 2, draw.randrange(300, 850)) for _ in rows]
    times = pd.Timestamp(START) + pd.to_timedelta([draw.randrange(200) * 10 for _ in rows], "min")
    headings = [*draw.choice([("x", "y"), ("lon", "lat"), ("Longitude", "LATITUDE")]), draw.choice(["z", "Z", "Level"])]
    form = draw.choice(["%Y-%m-%dT%H:%MZ", "%d.%m.%Y %H:%M", "%d %b %Y %I:%M %p", "%Y/%m/%d %H:%M:%S"])
    table = pd.DataFrame(places, columns=headings).assign(**{draw.choice(["time", "Time"]): times.strftime(form)})
    others = {"name": "S", "mass": 2.5, "wmo": 10385, "hour": times.hour, "year": times.year, "tz": "UTC", "note": None}
    table = table.assign(**dict(draw.sample(sorted(others.items()), 4)))
    text = table[draw.sample(list(table), table.shape[1])].to_csv(index=draw.choice([False, True]))
    expected = [(*place, time) for place, time in zip(places, times.strftime("%Y-%m-%dT%H:%M"), strict=True)]
    assert from_file(text) == from_python(text) == expected


def test_a_job_that_names_its_times_overrules_a_vague_heading(from_file):
    table = "lon,lat,z,time,spawn_time\n10,20,500,2020-01-01,3.5\n"
    with pytest.raises(tw.BadInput, match='columns.time = "time"'):
        from_file(table)
    assert from_file(table, columns={"time": "time"}) == [(10, 20, 500, START)]
    with pytest.raises(tw.BadInput, match=r'time=seeds\.pop\("time"\)'):
        from_python(table)
    seeds = pd.read_csv(io.StringIO(table))
    assert starts(tw.trace("rk4", globe(), seeds, time=seeds.pop("time"), **RUN, **QUIET)) == [(10, 20, 500, START)]


def test_on_a_single_level_a_depth_may_be_blank(either):
    surface = globe().isel(level=[0]).assign_coords(level=("level", [0.5], {"units": "m", "positive": "down"}))
    table = "lon,lat,depth\n" + "10,20,\n10,20,3\n" * 60
    assert [start[2] for start in either(table, surface)] == [0.5, 3] * 60
    with pytest.raises(tw.BadInput, match="finite"):
        either("lon,lat,level\n10,20,\n")


@pytest.mark.parametrize(("sound", "other"), [("kg", "Pa"), ("hPa", "radians"), ({"z": "hPa"}, {"z": "m"})])
def test_a_frames_units_count_for_the_columns_that_they_can_mean(sound, other):
    def traced(units):
        seeds = pd.DataFrame({"lon": [10], "lat": 20, "z": 500, "load": 3})
        seeds.attrs["units"] = units
        return starts(tw.trace("rk4", globe(), seeds, **RUN, **QUIET))

    assert traced(sound) == [(10, 20, 500, START)]
    with pytest.raises(tw.BadInput, match="has units"):
        traced(other)


@pytest.mark.parametrize(
    ("arguments", "sound", "other"),
    [
        (
            lambda a, b: {
                "releases": [{"name": str(n), "place": [10, 20, z], "count": 1} for n, z in enumerate((a, b))]
            },
            "hPa",
            "m",
        ),
        (lambda a, b: {"releases": [{"name": "a", "place": [10, 20, 500], "count": 1, "rate": a}]}, "kg/s", "kg/day"),
        (lambda a, b: {"lon": 10, "lat": 20, "z": [b, a]}, "mbar", "m"),
        (lambda a, b: {"seeds": [(10, 20, a)]}, "hPa", "m"),
    ],
)
def test_the_units_of_each_of_several_values_count(arguments, sound, other):
    def traced(units):
        values = (xr.DataArray(500, attrs={"units": each}) for each in (units, "hPa"))
        return starts(tw.trace("atmosphere", globe(), **arguments(*values), **RUN, **QUIET))

    assert traced(sound)[0][:3] == (10, 20, 500)
    with pytest.raises(tw.BadInput, match="has units"):
        traced(other)


def test_a_site_whose_place_is_the_sum_of_the_seeds_above_it(either):
    assert len(either("lon,lat,z\n" + "5,0,500\n" * 10 + "50,0,500\n" * 10)) == 20
    with pytest.raises(tw.BadInput, match="totals"):
        either("lon,lat,z\n" + "5,0,500\n" * 10 + "50,0,500\n" + "5,0,500\n")


def test_a_total_that_repeats_a_subtotal(either):
    assert len(either("lon,lat,z\n" + "5,0,500\n" * 10 + "50,0,500\n" * 3)) == 13
    with pytest.raises(tw.BadInput, match="totals"):
        either("lon,lat,z\n" + "5,0,500\n" * 10 + "50,0,500\n" * 2)
