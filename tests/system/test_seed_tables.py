"""Seeds as people have them give the clean table's result, or a refusal that says what to write."""

import datetime
import re

import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import xarray as xr
from harness import tidewright
from python_fields import QUIET, box, globe

CLEAN = "x,y,z,time\n20.5,-3.25,500,2020-01-01T00:00:00Z\n21.125,4,612.5,2020-01-01T13:00:00Z\n"
JOB = """[field]
source = "netcdf"
files = ["a.nc"]
wind = ["u", "v"]
[time]
start = 2020-01-01T00:00:00Z
runtime = "1d"
step = "1h"
[physics]
{}
[particles]
file = "seeds.csv"
"""


@pytest.fixture
def run(tmp_path):
    """The records, or the refusal."""
    globe().to_netcdf(tmp_path / "a.nc")

    def run(seeds, more="", expect=0, physics='name = "rk4"'):
        (tmp_path / "seeds.csv").write_bytes(seeds if isinstance(seeds, bytes) else seeds.encode())
        (tmp_path / "job.toml").write_text(JOB.format(physics) + more)
        done = tidewright("reference", tmp_path / "job.toml", expect=expect)
        return done.stderr if expect else done.stdout

    return run


def lines_to_add(message):
    return re.findall(r"^  (\S.*)$", message, re.MULTILINE)


def each_line(change):
    return "".join(change(line) + "\n" for line in CLEAN.splitlines())


def with_column(*cells):
    return "".join(f"{line},{cell}\n" for line, cell in zip(CLEAN.splitlines(), cells, strict=True))


SEMICOLONS = CLEAN.replace(",", ";")
FORMS = {
    "lon and lat": CLEAN.replace("x,y", "lon,lat"),
    "long names": CLEAN.replace("x,y,z,time", "Longitude,LATITUDE,Level,Time"),
    "semicolons": SEMICOLONS,
    "decimal commas": SEMICOLONS.replace(".", ","),
    "decimal commas in quotes": re.sub(r"(-?\d+)\.(\d+)", r'"\1,\2"', CLEAN),
    "tabs": CLEAN.replace(",", "\t"),
    "CR": CLEAN.replace("\n", "\r"),
    "CRLF and a byte order mark": "\ufeff" + CLEAN.replace("\n", "\r\n"),
    "all in quotes": each_line(lambda line: '"' + line.replace(",", '","') + '"'),
    "a title": 'sep=;\n"Floats; 2020";;;\n;;;\n' + SEMICOLONS,
    "empty rows": CLEAN.replace("\n", "\n,,,\n\n"),
    "empty columns": each_line(lambda line: f",{line},,"),
    "rows that end in a separator": CLEAN.replace("Z\n", "Z,\n"),
    "a repeated header": CLEAN.replace("21.125", "x,y,z,time\n21.125"),
    "notes": with_column("note", '"two\nlines, ""quoted"""', '5" buoy'),
    "Latin-1": with_column("site", "Tromsø", "Århus").encode("latin-1"),
    "dates with slashes": CLEAN.replace("2020-01-01T", "2020/1/1 ").replace(":00Z", ""),
    "dates with dots": CLEAN.replace("2020-01-01T", "01.01.2020 "),
    "dates in words": CLEAN.replace("2020-01-01T00:00:00Z", "1-Jan-2020 12:00 AM").replace(
        "2020-01-01T13:00:00Z", '"January 1, 2020 1:00 PM"'
    ),
}


@pytest.mark.parametrize("form", FORMS)
def test_a_file_as_it_is_saved_gives_the_clean_result(run, form):
    assert run(FORMS[form]) == run(CLEAN)


@pytest.mark.parametrize(
    ("seeds", "said"),
    [
        ("x;y;z\n20;4;500\n20;4;500,125\n", "line 3: '500,125' could be 500125 or 500.1250"),
        ("x;y;z\n20,5;4;500.125\n", "line 2: '500.125' could be"),
        ('x,y,z\n20.5,4,"500,125"\n', "line 2: '500,125' could be"),
        ("x;y;z\n20;4;1.000,5\n", "line 2: z is '1.000,5'"),
        ("x,y,z\n20,5,4,500\n", "line 2: too many columns"),
        ("site,x,y,z,note\nA,20,4,500,\nOslo, 2,20,4,500,\n", "line 3: too many columns"),
        ("x,y,z,time\n20,4,500\n", "line 2: too few columns"),
        ("x,y,z,time\n20,4,500,1/2/2020\n", "line 2: the time '1/2/2020' could be 2020-02-01 or 2020-01-02"),
        ("x,y,z,time\n20,4,500,43831\n", "line 2: the time '43831' cannot be read"),
        ("20,4,500\nx,y,z\n21,4,500\n", "line 1: it looks like a row"),
        ('x,y,z,note\n20,4,500,"\n21,4,500,"\n', "line 2: a quote is not closed"),
        ('note,x,y,z\n",20,4,500\n",21,4,500\n', "line 2: a quote is not closed"),
        ("x y z\n20 4 500\n", "between commas, semicolons or tabs"),
        (CLEAN.encode("utf-16"), "save it as CSV in UTF-8"),
    ],
)
def test_what_could_be_read_in_two_ways_is_refused(run, seeds, said):
    assert said in run(seeds, expect=2)


def test_one_clear_number_settles_the_decimal_mark(run):
    assert run("x;y;z\n20;4;500,125\n20;4;500,5\n") == run("x,y,z\n20,4,500.125\n20,4,500.5\n")
    assert run("x\ty\tz\n20.125\t4\t500.125\n") == run("x,y,z\n20.125,4,500.125\n")


@pytest.mark.parametrize("heading", ["z [hPa]", "pressure level", "level,depth"])
def test_a_doubtful_place_is_named_in_the_job(run, heading):
    seeds = f"lon,lat,{heading}\n20,4,500{',600' * heading.count(',')}\n"
    line = lines_to_add(run(seeds, expect=2))[0].replace("its heading", heading)
    assert run(seeds, line) == run("x,y,z\n20,4,500\n")


def test_degrees_are_not_taken_for_metres(run, tmp_path):
    box().to_netcdf(tmp_path / "a.nc")
    assert 'columns.x = "lon"' in run("lon,lat,z\n20,4,50\n", expect=2)


@pytest.mark.parametrize("heading", ["released", "time [UTC]", "% time", "time;", "début"])
def test_unused_times_are_refused_and_either_printed_line_settles_it(run, heading):
    seeds = CLEAN.replace("time", heading)
    as_times, at_the_start = lines_to_add(run(seeds, expect=2))
    assert run(seeds, as_times) == run(CLEAN)
    assert run(seeds, at_the_start) == run(re.sub(r",(time|2020.*)", "", CLEAN)) != run(CLEAN)


@pytest.mark.parametrize(
    "value",
    [
        "1/2/20",
        "2.1.2020 6:00",
        "2 Jan 2020",
        "Thu 2 Jan 2020",
        "06:30",
        "20200102",
        "2020010206",
        "1577923200.0",
        "20200102T06",
        "2020-01-02_06:00:00",
    ],
)
def test_times_are_known_by_their_values(run, value):
    assert f"the time '{value}'" in run("x,y,z,a\n" + "20,4,500,\n" * 200 + f"20,4,500,{value}\n", expect=2)


@pytest.mark.parametrize("value", ["Etna", "12.5", "19850412", "1.2.3", "A-1-2020", "10-200-30", "site 4 12"])
def test_other_columns_are_ignored(run, value):
    assert run(f"x,y,z,travel_time\n20,4,500,{value}\n") == run("x,y,z\n20,4,500\n")


def test_a_keyword_with_its_units_is_not_ignored(run):
    assert "did you mean `mass`" in run("x,y,z,mass [kg]\n20,4,500,2\n", physics='name = "atmosphere"', expect=2)


LATER = pd.Timestamp("2020-01-01T13:00")
PLACES = pd.DataFrame({"lon": [20.0, 21], "lat": 0, "z": 500})
DAY = {"start": "2020-01-01", "runtime": "1d", "step": "1h"} | QUIET


@pytest.mark.parametrize("when", [LATER, LATER.tz_localize("UTC"), "2020-01-01 13:00", datetime.date(2020, 1, 2)])
@pytest.mark.parametrize("form", [pd.DataFrame, xr.Dataset, lambda table: table.to_dict("list")])
def test_python_prints_its_own_arguments_for_unused_times(when, form):
    seeds = form(PLACES.assign(**{'when, "UTC"': pd.Series([when] * 2, dtype=object)}))
    with pytest.raises(tw.BadInput, match="^seeds: the column") as refusal:
        tw.trace(tw.rk4, globe(), seeds, **DAY)
    as_times, at_the_start = (eval(f"dict({line})", {"seeds": seeds}) for line in lines_to_add(str(refusal.value)))
    assert tw.trace(tw.rk4, globe(), seeds, **as_times, **DAY).equals(
        tw.trace(tw.rk4, globe(), PLACES, time=when, **DAY)
    )
    assert tw.trace(tw.rk4, globe(), seeds, **at_the_start, **DAY).equals(tw.trace(tw.rk4, globe(), PLACES, **DAY))


def test_an_index_of_times_is_not_ignored_either(run, tmp_path):
    run(CLEAN)
    for seeds in (PLACES.set_index(pd.Index([LATER] * 2)), PLACES.set_index(pd.Index([LATER] * 2, name="date"))):
        with pytest.raises(tw.BadInput, match="holds the time"):
            tw.trace(tw.rk4, globe(), seeds, **DAY)
        with pytest.raises(tw.BadInput, match=r"release=seeds\["):
            tw.reference(tmp_path / "job.toml", seeds=seeds)


@pytest.mark.parametrize("physics", [tw.rk4, "atmosphere"])
def test_python_ignores_other_columns_whatever_they_hold(physics):
    places = pd.concat([PLACES] * 80, ignore_index=True)
    seeds = places.assign(source="Etna", note='a "b",\nc', none=None, listed=[[1, 2]] * 160, age=1.5)
    assert tw.trace(physics, globe(), seeds, **DAY).lon.equals(tw.trace(physics, globe(), places, **DAY).lon)


def test_times_are_not_handed_to_a_physics_in_cpp_as_starting_values(tmp_path):
    (tmp_path / "mine.cpp").write_text("")
    with pytest.raises(tw.BadInput, match="named like the time"):
        tw.trace(tmp_path / "mine.cpp", globe(), PLACES.assign(**{"time [s]": 3600}), **DAY)


@pytest.mark.parametrize(
    ("headings", "cells"), [("year,month,day", "2020,1,2"), ("d,m,y_", "2,Jan,2020"), ("J,M,D,H", "2020.0,1.0,2.0,6.0")]
)
def test_a_date_in_three_columns_is_not_ignored(run, headings, cells):
    table = f"x,y,z,{headings}\n20,0,500,{cells}\n"
    (line,) = lines_to_add(run(table, expect=2))
    assert (
        run(table, line)
        == run("x,y,z\n20,0,500\n")
        == run(table.replace("2020", "1987").replace("year,month,day", "a,b,c"))
    )


@pytest.mark.parametrize(
    "columns",
    [{"after": pd.to_timedelta(["12h"])}, {"month": ["2020-01"]}, {"year": [2020], "month": [1], "day": [2]}],
    ids=list,
)
def test_nor_is_it_in_python_or_a_duration_or_a_month(columns):
    seeds, run = pd.DataFrame({"x": 5e5, "y": 5e5, "z": 50} | columns), {"runtime": "1d", "step": "1d"} | QUIET
    with pytest.raises(tw.BadInput, match=next(iter(columns))) as refusal:
        tw.trace(tw.rk4, box(), seeds, **run)
    keyword = eval(f"dict({lines_to_add(str(refusal.value))[-1]})")
    assert tw.trace(tw.rk4, box(), seeds, **run, **keyword).x[0, -1] == 5e5 - 86400


def test_on_trust_plain_numbers_may_be_anything_and_a_row_of_totals_is_a_seed(run):
    places = pd.DataFrame({"name": ["a", "b"], "x": [20, 21], "y": [1, 2], "z": [300, 310]})
    released_after, living_for = places.assign(n=[0, 6]), places.assign(n=np.arange(2) * 6)
    assert released_after.to_csv(index=False) == living_for.to_csv(index=False)
    totals, third = places.copy(), places.copy()
    totals.loc[2], third.loc[2] = ["c", *places[["x", "y", "z"]].sum()], ["c", 41, 3, 610]
    assert totals.to_csv(index=False) == third.to_csv(index=False)
    assert run(living_for.to_csv(index=False)) == run(places.to_csv(index=False)) != run(third.to_csv(index=False))


def test_hexadecimal_floats_are_read_exactly(run):
    assert run("x,y,z\n0x1.48p+4,-0x1ap-3,0x1f4p0\n") == run("x,y,z\n20.5,-3.25,500\n")
    for cell in ("0x14", "0x-1p4", "0xp4", "0x1p4z"):
        assert f"x is '{cell}'" in run(f"x,y,z\n{cell},4,500\n", expect=2)


def test_pythons_seeds_keep_every_bit():
    @tw.physics(value=0.0)
    def still(p, field, dt):
        pass

    random = np.random.default_rng(1)
    values = random.integers(0, 2**64, 20_000, np.uint64).view(np.float64)
    values = np.concatenate([[0.0, -0.0, 5e-324, -2e-308, 1.7976931348623157e308], values[np.isfinite(values)]])
    seeds = {
        "x": random.uniform(0, 170, len(values)),
        "y": -3.1,
        "z": 500,
        "value": values,
        "name": ["a"] * len(values),
    }
    first = tw.trace(still, globe(), seeds, runtime="1h", step="1h", **QUIET).isel(obs=0)
    assert first.value.values.tobytes() == values.tobytes()
    assert (first.lon == seeds["x"]).all() and (first.lat == -3.1).all()
