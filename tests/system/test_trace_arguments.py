"""Nothing that is given to tw.trace, tw.reference or Cluster.submit is dropped, or taken for something else."""

import collections
import contextlib
import importlib
import re
import sys

import netCDF4
import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import xarray as xr
from harness import tidewright, write_job
from python_fields import JET, QUIET, box, globe
from tidewright.language.imports import digests

DAY = {"x": 5e5, "y": 5e5, "z": 50, "runtime": "1d", "step": "6h"} | QUIET
HOUR = {"lon": 20, "lat": 0, "z": 500, "runtime": "1h", "step": "1h"} | QUIET
STEP = {"count": 1, "runtime": 0.25, "step": 0.25} | QUIET
JOB = {"field": JET, "time": {"start": 0.0, "end": 0.25, "step": 0.25}}
PACKING = {"u": {"dtype": "i2", "scale_factor": 2.0**-10, "add_offset": -16.0, "_FillValue": -32768}}
REACHED_END, MISSING_DATA = 1, 4

pytestmark = pytest.mark.filterwarnings("ignore:.*ended on a fill value")


@tw.physics(seen=0.0)
def parameter(p, field, dt, k=1.0, other=0.0):
    p.seen = k + other


@tw.physics(seen=0.0)
def temperature(p, field, dt):
    p.seen = field.air_temperature(p)


def last(result, name):
    return result[name].values[0, -1]


def test_changes_reach_a_python_physics():
    def seen(changes):
        return last(tw.trace(parameter, JET, **STEP, parameters={"other": 10.0}, changes=changes), "seen")

    assert [seen({}), seen({"physics.parameters.k": 5}), seen({"physics.parameters": {"k": 5}})] == [11, 15, 5]
    named = tw.trace(tw.rk4, JET, **STEP, changes={"physics.name": "euler"})
    assert named.tidewright_digest == tw.trace("euler", JET, **STEP).tidewright_digest
    assert last(tw.trace("rk4", JET, **STEP, changes={"physics.source": parameter}), "seen") == 1
    for key in ("physics.parameters.kk", "physics.kk"):
        with pytest.raises(tw.BadInput, match="kk"):
            seen({key: 1})
        with pytest.raises(tw.BadInput, match="kk"):
            tw.reference(JOB | {"particles": {"count": 1}, "physics": parameter}, {key: 1})
    with pytest.raises(tw.BadInput, match="particles.count"):
        tw.trace(tw.rk4, box(), **DAY, changes={"particles.count": 5})


def test_a_parameter_of_a_job_file_is_used_as_given_and_draws_no_warning(tmp_path):
    (tmp_path / "mine.py").write_text(
        "import tidewright as tw\n@tw.physics(seen=0)\ndef mine(p, field, dt, k=1):\n    p.seen = k % 10\n"
    )

    def run(k, expect):
        return tidewright("reference", write_job(tmp_path, physics={"source": "mine.py", "parameters": {"k": k}}), expect=expect)

    done = run(2**60, 0)
    assert done.stdout.endswith(",6\n") and "warning" not in done.stderr
    assert "physics.parameters.k" in run(2**60 + 1, 2).stderr


def test_limits_that_no_longer_describe_a_datasets_values_are_not_applied(tmp_path):
    field = box()
    field.u.attrs["valid_range"] = np.array([0, 32767], "i2")
    field.time.attrs.update(valid_min=613608.0, valid_max=613680.0)
    field.to_netcdf(tmp_path / "a.nc", encoding=PACKING | {"time": {"units": "hours since 1950-01-01", "dtype": "f8"}})
    opened = xr.load_dataset(tmp_path / "a.nc")
    shifted = opened.assign(u=opened.u.copy(data=opened.u.values + 0).drop_encoding().assign_attrs(valid_range=[150.0, 350]))
    with xr.set_options(keep_attrs=True):
        forms = [opened, opened.fillna(0), opened.where(opened.x < 9e5).fillna(0), opened.astype("f4"), shifted]
    for form in forms:
        assert last(tw.trace(tw.rk4, form, **DAY), "x") == 5e5 - 86400


@pytest.mark.parametrize("packed", [False, True])
def test_limits_that_still_hold_mark_what_is_missing_as_in_the_file(tmp_path, packed):
    field = box()
    field.u[:, :, :, :4] = np.linspace(6, 9, 4)
    field.u.attrs["valid_range"] = np.array([0, 20000], "i2") if packed else np.array([-5.0, 5])
    field.to_netcdf(tmp_path / "a.nc", encoding=PACKING if packed else {})
    with xr.open_dataset(tmp_path / "a.nc") as lazy:
        for form in (tmp_path / "a.nc", lazy, xr.load_dataset(tmp_path / "a.nc")):
            assert tw.trace(tw.rk4, form, **DAY | {"x": [2e5, 8e5]}).status.values.tolist() == [MISSING_DATA, REACHED_END]


@pytest.mark.parametrize("packed", [False, True])
def test_limits_hold_after_changes_that_leave_the_values_alone(tmp_path, packed):
    field = box()
    field.u[:, :, :, :4] = np.linspace(6, 9, 4)
    field.u.attrs["valid_range"] = np.array([0, 20000], "i2") if packed else np.array([-5.0, 5])
    field.to_netcdf(tmp_path / "a.nc", encoding=PACKING if packed else {})
    opened = xr.load_dataset(tmp_path / "a.nc")
    with xr.set_options(keep_attrs=True):
        forms = [opened.rename(u="uo", v="vo", w="wo"), opened.astype("f4"), opened.fillna(0)]
    for form in forms:
        assert tw.trace(tw.rk4, form, **DAY | {"x": [2e5, 8e5]}).status.values.tolist() == [MISSING_DATA, REACHED_END]


def test_an_edit_of_a_dataset_that_was_never_read_is_a_change(tmp_path):
    field = box()
    field.u.attrs["valid_range"] = np.array([0, 20000], "i2")
    field.to_netcdf(tmp_path / "a.nc", encoding=PACKING)
    with xr.open_dataset(tmp_path / "a.nc") as lazy:
        lazy.u[:] = 4.0
        assert last(tw.trace(tw.rk4, lazy, **DAY), "x") == 5e5 + 4 * 86400


@pytest.mark.parametrize("limits", [np.array([-5.0, 5]), np.array([0, 32767], "i2")])
def test_marks_are_refused_whether_or_not_the_limits_still_hold(limits):
    field = box()
    field.u.attrs["valid_range"] = limits
    field.u[:, :, :, :4] = [-888, -9999, 1e20, -999]
    with pytest.raises(tw.BadInput, match="beyond its valid_range.*make them NaN"):
        tw.trace(tw.rk4, field, **DAY)
    field["u"] = field.u.where(abs(field.u) < 100)
    assert tw.trace(tw.rk4, field, **DAY | {"x": [2e5, 8e5]}).status.values.tolist() == [MISSING_DATA, REACHED_END]


def test_the_limits_of_a_surface_pressure_hold_whatever_its_name():
    field = globe().assign_coords(level=("level", [0.3, 0.5, 0.85], {"formula_terms": "sigma: level ps: ground"}))
    field.level.attrs.update(standard_name="atmosphere_sigma_coordinate", positive="down")
    field["ground"] = (field.u.isel(level=0, drop=True) * 0 + 1e5).assign_attrs(units="Pa", valid_max=1.1e5)
    field.ground[:, :, 3:5] = 999999
    run = HOUR | {"lon": [20, 38], "z": 5e4, "runtime": "1d"}
    with pytest.raises(tw.BadInput, match="`ground` has values such as 999999 beyond its valid_max"):
        tw.trace(tw.rk4, field, **run)
    field["ground"] = field.ground.where(field.ground < 2e5)
    assert tw.trace(tw.rk4, field, **run).status.values.tolist() == [REACHED_END, MISSING_DATA]


@pytest.mark.parametrize("value", [1e20, 999, 7])
def test_values_beyond_limits_are_refused_though_they_look_like_marks(value):
    field = box()
    field.u.attrs["valid_max"] = 5.0
    field.u[:, :, :, :4] = value
    with pytest.raises(tw.BadInput, match=re.escape(f"`u` has values such as {value:g} beyond its valid_max")):
        tw.trace(tw.rk4, field, **DAY)
    assert field.u.max() == value and field.u.valid_max == 5
    masked = field.assign(u=field.u.where(field.u < 5))
    assert tw.trace(tw.rk4, masked, **DAY | {"x": [2e5, 8e5]}).status.values.tolist() == [MISSING_DATA, REACHED_END]


def test_a_physics_file_gets_its_own_neighbours(tmp_path, monkeypatch):
    def seen(folder, rate, module="settings"):
        (folder := tmp_path / folder).mkdir(exist_ok=True)
        (folder / f"{module}.py").write_text(f"RATE = {rate}\n")
        (folder / "physics.py").write_text(
            f"import tidewright as tw\nfrom {module} import RATE\n"
            "@tw.physics(seen=0)\ndef mine(p, field, dt):\n    p.seen = RATE\n"
        )
        return last(tw.trace(folder / "physics.py", JET, **STEP), "seen")

    assert [seen("low", 1), seen("high", 2), seen("high", 3)] == [1, 2, 3]
    monkeypatch.delitem(sys.modules, "wave", raising=False)  # Python has a module of this name
    assert [seen("low", 1, "wave"), seen("high", 2, "wave")] == [1, 2]
    monkeypatch.setitem(sys.modules, "settings", pd)  # the script has one of its own
    assert seen("low", 4) == 4 and sys.modules["settings"] is pd


@pytest.fixture
def own(tmp_path, monkeypatch):
    """A folder with a user's modules, which the session can import."""
    folder = tmp_path / "common"
    (folder / "own_kit").mkdir(parents=True)
    (folder / "own_rates.py").write_text("import enum\nRATE = 1\nclass Kind(enum.Enum):\n    A = 1\n")
    (folder / "own_plots.py").write_text("")
    (folder / "own_kit/__init__.py").write_text("from . import laws")
    (folder / "own_kit/laws.py").write_text("import own_rates")
    monkeypatch.syspath_prepend(folder)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    yield folder
    for name in [name for name in sys.modules if name.startswith("own_")]:
        del sys.modules[name]
    for file in [file for file in digests if file.is_relative_to(tmp_path)]:  # the next case gets the same path
        del digests[file]


def seen_by(folder, imports, value, **parameters):
    (folder / "physics.py").write_text(
        f"import tidewright as tw\n{imports}\n"
        f"@tw.physics(seen=0)\ndef mine(p, field, dt, given=None):\n    p.seen = {value}\n"
    )
    return last(tw.trace(folder / "physics.py", JET, parameters=parameters, **STEP), "seen")


@pytest.mark.parametrize(
    ("place", "imports", "value"),
    [
        (".", "from own_rates import RATE", "RATE"),
        ("..", "import own_kit", "own_kit.laws.own_rates.RATE"),
        (".", "import importlib; rates = importlib.import_module('own_rates')", "rates.RATE"),
    ],
)
def test_a_module_that_was_edited_since_the_session_loaded_it_is_refused(own, place, imports, value):
    rates = importlib.import_module("own_kit").laws.own_rates
    (own / "own_rates.py").write_text("RATE = 2")
    with pytest.raises(tw.BadInput, match=r"own_rates\.py has been edited.*importlib\.reload.*restart"):
        seen_by(own / place, imports, value)
    importlib.reload(rates)
    assert seen_by(own / place, imports, value) == 2


def test_so_is_one_that_was_loaded_unseen(own, monkeypatch):
    with monkeypatch.context() as before:  # as before `import tidewright`
        before.setattr(sys, "meta_path", [importlib.machinery.BuiltinImporter, importlib.machinery.PathFinder])
        importlib.import_module("own_rates")
    (own / "own_rates.py").write_text("RATE = 2")
    with contextlib.suppress(tw.BadInput):
        assert seen_by(own, "from own_rates import RATE", "RATE") == 2


def test_an_unedited_module_is_used_as_the_session_has_it(own, monkeypatch):
    rates = importlib.import_module("own_rates")
    importlib.import_module("own_plots")
    rates.RATE = 7
    (own / "own_rates.py").write_text((own / "own_rates.py").read_text())  # only saved again
    (own / "own_plots.py").write_text("UNUSED = 1")
    monkeypatch.setattr(sys, "path", sys.path[1:])  # as after a change of folder
    value = "RATE if given() == Kind.A else -1"
    assert seen_by(own.parent, "from own_rates import *", value, given=lambda: rates.Kind.A) == 7


def test_a_keyword_is_not_taken_for_the_fields_key_of_that_name():
    droplet = tw.physics(tw.rk4, radius=1.0, count=0)
    run = {"count": 2, "runtime": "1h", "step": "1h"} | QUIET
    with pytest.raises(tw.BadInput, match="`radius` could mean"):
        tw.trace(droplet, globe(), radius=2.0, **run)
    assert tw.trace(droplet, globe(), changes={"field.radius": 6e6}, **run).sizes["trajectory"] == 2


def test_a_method_of_the_field_never_passes_for_a_variable(tmp_path):
    field = globe(air_temperature=(280.0, "K"))
    field.to_netcdf(tmp_path / "a.nc")
    listed = {"source": "netcdf", "files": [str(tmp_path / "a.nc")], "wind": ["u", "v"], "scalars": ["air_temperature"]}
    for form in (field, tmp_path / "a.nc", listed):
        with pytest.raises(tw.BadInput, match=r"air_temperature\(\) is built in, and does not read"):
            tw.trace(temperature, form, **HOUR)
        assert last(tw.trace(temperature, form, **HOUR, temperature="air_temperature"), "seen") == 280


def test_a_file_that_xarray_cannot_open_is_traced_if_the_wind_is_named(tmp_path):
    globe().to_netcdf(tmp_path / "a.nc")
    with netCDF4.Dataset(tmp_path / "a.nc", "a") as file:
        file.createDimension("k", 2)
        file.createVariable("k", "f4", ())
        file.createVariable("q", "f4", ("k",))
    assert last(tw.trace(temperature, tmp_path / "a.nc", wind=["u", "v"], **HOUR), "seen") == pytest.approx(251.9, abs=0.1)


def test_a_dataset_keeps_the_variables_that_its_options_name():
    for how in ({"temperature": "tk"}, {"changes": {"field.temperature": "tk"}}):
        assert last(tw.trace(temperature, globe(tk=(280.0, "K")), **HOUR, **how), "seen") == 280


def test_seeds_are_paired_by_their_dimensions_and_labels():
    def starts(seeds=None, **more):
        return tw.trace(tw.physics(tw.rk4, mass=0.0), box(), seeds, **DAY | {"x": None, "y": None} | more).isel(obs=0)

    along, across = xr.DataArray([1e5, 2e5, 3e5], dims="i"), xr.DataArray([4e5, 5e5, 6e5], dims="j")
    x, y = xr.broadcast(along, across)
    mass = (x + 10 * y).T
    for first in (starts(x=x, y=y, mass=mass), starts(xr.Dataset({"x": x, "y": y, "mass": mass}))):
        np.testing.assert_array_equal(first.mass, first.x + 10 * first.y)
    assert starts(xr.Dataset({"x": [1e5, 2e5], "y": [3e5, 4e5]})).y.values.tolist() == [3e5, 4e5]
    table = pd.DataFrame({"x": along, "y": across, "mass": [3, 1, 2]})
    for doubtful in (
        xr.Dataset({"x": along, "y": across}),
        {"x": x, "y": y.values, "mass": mass},
        {"x": table.x, "y": table.y, "mass": table.mass.sort_values()},
    ):
        with pytest.raises(tw.BadInput, match="^seeds: "):
            starts(doubtful)


def test_a_job_with_a_physics_file_gets_the_seeds_starting_values(tmp_path):
    (tmp_path / "mine.py").write_text("import tidewright as tw\nmine = tw.physics(tw.rk4, depth=0.0, mass=1.0)\n")
    (tmp_path / "mine.cpp").write_text("#include <tidewright/atmosphere.hpp>\nTIDEWRIGHT_PHYSICS(tidewright::Atmosphere)\n")
    box().to_netcdf(tmp_path / "a.nc")
    job = {"field": {"source": "netcdf", "files": [tmp_path / "a.nc"], "wind": list("uvw")}, "time": {"runtime": 60, "step": 60}}
    seeds = pd.DataFrame({"x": [4e5, 5e5], "y": 5e5, "z": 50.0, "mass": [7.0, 9.0], "other": [np.nan, 1]})
    for form in (seeds, seeds.to_records(index=False)):
        first = tw.reference(job, {"physics.source": tmp_path / "mine.cpp"}, seeds=form).isel(obs=0)
        assert first.mass.values.tolist() == [7, 9]
    first = tw.reference(job, {"physics.source": tmp_path / "mine.py"}, seeds=seeds.assign(depth=3.0)).isel(obs=0)
    assert (first.depth[0], first.z[0], first.mass[0]) == (3, 50, 7)


TAKER = """#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Taker {
  void seed(tw::Particle<>& p, tw::Random& START) const { p.position[0] = X; }
  void step(tw::Particle<>&, const tw::Field&, double, tw::Random&) const {}
};
TIDEWRIGHT_PHYSICS(Taker)"""


@pytest.mark.parametrize(("takes", "columns", "rows"), [(True, 40, 2), (True, 600, 4100), (False, 4100, 2)])
def test_seeds_may_have_many_columns(tmp_path, takes, columns, rows):
    start, x = (", const tw::Parameters& start", f'start.number("c{columns - 1}")') if takes else ("", "1")
    code = TAKER.replace("START", start).replace("= X", f"= {x}")
    job = write_job(tmp_path, code=code, time={"end": 0.1}, tuning={"shard_size": rows})
    seeds = pd.DataFrame({"x": 0.5, "y": np.full(rows, 0.5)} | {f"c{i}": int(i == columns - 1) for i in range(columns)})
    assert (tw.reference(job, seeds=seeds).x == 1).all()


def test_dropped_seeds_are_listed_beside_the_job_file(tmp_path):
    (tmp_path / "seeds.csv").write_text("x,y\n1,0.5\n9,0.5\n")
    particles = {"file": "seeds.csv", "outside": "drop", "dropped": "dropped.txt", "count": None, "region": None}
    with pytest.warns(UserWarning, match="dropped"):
        tw.reference(write_job(tmp_path, particles=particles), {"particles.seed": 2})
    assert (tmp_path / "dropped.txt").read_text() == "1\n"


def test_going_on_from_a_result_that_was_cut_short_ends_no_living_particle(tmp_path):
    @tw.physics(hours=0.0)
    def live(p, field, dt):
        p.hours += 1
        if p.hours == (6, 36, 999)[p.id]:
            p.stop()

    def run(**more):
        return tw.trace(live, box(), step="1h", record_every="12h", **QUIET, **more)

    def ages(earlier, start):
        return run(continue_from=earlier, start=start, runtime="1d").hours.max("obs").values.tolist()

    whole = run(x=[4e5, 5e5, 6e5], y=5e5, z=50, runtime="2d")
    assert ages(whole, "2020-01-03") == [6, 36, 72]
    for cut in (whole.isel(obs=slice(3)), whole.where(whole.time <= np.datetime64("2020-01-02"))):
        with pytest.raises(tw.BadInput, match="^continue_from: .* cut"):
            ages(cut, "2020-01-02")
    whole.isel(obs=slice(3)).to_netcdf(tmp_path / "cut.nc")
    with pytest.raises(tw.BadInput, match="^continue_from: .* cut before"):
        ages(tmp_path / "cut.nc", "2020-01-02")
    whole.to_netcdf(tmp_path / "whole.nc")
    assert ages(tmp_path / "whole.nc", "2020-01-03") == [6, 36, 72]
    all_ended = run(x=[4e5, 5e5], y=5e5, z=50, runtime="2d", out=tmp_path / "ended.nc")
    assert ages(all_ended, "2020-01-03") == ages(tmp_path / "ended.nc", "2020-01-03") == [6, 36]


@pytest.mark.parametrize("seed", range(12))
def test_going_on_from_any_cut_is_right_or_refused(tmp_path, seed):
    @tw.physics(hours=0.0, life=0.0)
    def live(p, field, dt):
        p.hours += 1
        if p.hours == p.life:
            p.stop()

    random, sign = np.random.default_rng(seed), (1, -1)[seed % 2]
    start, hour = np.datetime64("2020-01-02T12") - sign * np.timedelta64(36, "h"), sign * np.timedelta64(1, "h")
    releases, lives = random.choice([0, 5, 12, 24], 2), random.choice([3.0, 20, 24, 31, 99], 2)

    def run(hours, **more):
        return tw.trace(live, box(), step=f"{sign}h", record_every="12h", runtime=f"{sign * hours}h", **QUIET, **more)

    whole = run(48, x=5e5, y=5e5, z=50, time=start + releases * hour, life=lives, start=start)
    cuts = [whole.isel(obs=slice(records)) for records in (1, 2, 3)]
    for hours in (24, 36):
        is_kept = (whole.time - start) / hour <= hours
        cuts.append(whole.assign({name: each.where(is_kept) for name, each in whole.items() if "obs" in each.dims}))
    for cut in [whole, *cuts]:
        now = 48 if cut is whole else int(((cut.time - start) / hour).max())
        cut.to_netcdf(tmp_path / "cut.nc", encoding={"time": {"units": "seconds since 1970-01-01", "dtype": "f8"}})
        for form in (cut, tmp_path / "cut.nc"):
            try:
                later = run(1, continue_from=form, start=start + now * hour)
            except tw.BadInput as refusal:
                assert cut is not whole and str(refusal).startswith("continue_from: ")
            else:
                np.testing.assert_array_equal(later.time.count("obs") > 1, releases + lives > now)


def test_a_change_within_a_parameter_leaves_the_callers_own_alone():
    @tw.physics(seen=0.0)
    def look(p, field, dt, rates=None):
        p.seen = rates["salt"]["decay"]

    parameters = {"rates": {"salt": {"decay": 1.0}}}
    sweep = [{"physics.parameters.rates.salt.decay": 5.0}, {}]
    assert [last(tw.trace(look, JET, **STEP, parameters=parameters, changes=each), "seen") for each in sweep] == [5, 1]


def test_a_column_that_is_a_keyword_but_for_its_capitals_is_not_dropped():
    def mass(**columns):
        seeds = pd.DataFrame({"X": [5e5], "Y": 5e5} | columns)
        return last(tw.trace(tw.physics(tw.rk4, mass=1.0), box(), seeds, **DAY | {"x": None, "y": None}), "mass")

    for name in ("Mass", "MASS"):
        with pytest.raises(tw.BadInput, match="did you mean `mass`"):
            mass(**{name: 7.0})
        assert mass(mass=3.0, **{name: 7.0}) == 3


def test_the_labels_of_a_table_are_compared_with_those_of_a_dimension_of_their_name():
    table = pd.DataFrame({"x": [4e5, 5e5], "y": 5e5}).rename_axis("site")
    mass = xr.DataArray([2.0, 3], {"site": [0, 1]})
    run = DAY | {"x": None, "y": None}
    assert last(tw.trace(tw.physics(tw.rk4, mass=0.0), box(), table, mass=mass, **run), "mass") == 2
    with pytest.raises(tw.BadInput, match="their site in different orders"):
        tw.trace(tw.physics(tw.rk4, mass=0.0), box(), table, mass=mass[::-1], **run)


def masses_in_reference(folder, seeds):
    (folder / "carry.py").write_text("import tidewright as tw\n@tw.physics(mass=1.0)\ndef carry(p, field, dt):\n    pass\n")
    return tw.reference(JOB | {"physics": {"source": folder / "carry.py"}}, seeds=seeds).mass.values[:, -1].tolist()


def test_a_column_of_objects_gives_starting_values_to_a_physics_in_a_file(tmp_path):
    table = pd.DataFrame({"x": 0.5, "y": 0.5, "z": 0.5, "mass": [3.0, 500], "kind": "city"}).astype(object)
    assert masses_in_reference(tmp_path, table) == [3, 500]
    with pytest.raises(tw.BadInput, match="`mass` must hold plain numbers"):
        masses_in_reference(tmp_path, table.assign(mass=[3.0, "heavy"]))


def test_a_tables_named_index_counts_as_a_column(tmp_path):
    def releases(seeds, **more):
        return tw.trace(tw.rk4, box(), seeds, **DAY | {"x": None, "y": None}, **more).time.values[:, 0].tolist()

    table = pd.DataFrame({"x": 5e5, "y": 5e5, "time": pd.date_range("2020-01-01", periods=2, freq="6h")})
    for seeds in (table.set_index("time"), table.set_index("time", drop=False), table.set_index(["x", "time"])):
        assert releases(seeds) == releases(table)
    assert len(set(releases(table.set_index("time"), time="2020-01-01"))) == 1
    weighed = pd.DataFrame({"x": 0.5, "y": 0.5, "z": 0.5, "mass": [3.0, 500]})
    assert masses_in_reference(tmp_path, weighed.set_index("mass")) == [3, 500]


def test_nor_is_a_column_with_other_capitals_dropped_if_the_physics_is_a_file(tmp_path):
    table = pd.DataFrame({"x": [0.5], "y": 0.5, "z": 0.5, "Mass": 7.0})
    with pytest.raises(tw.BadInput, match="no `Mass`; did you mean `mass`"):
        masses_in_reference(tmp_path, table)
    assert masses_in_reference(tmp_path, table.assign(mass=3.0)) == [3]


def test_a_tables_labels_are_compared_with_those_of_any_dimension():
    table = pd.DataFrame({"x": [4e5, 5e5], "y": 5e5}, index=["a", "b"])
    physics, run = tw.physics(tw.rk4, mass=0.0), DAY | {"x": None, "y": None}
    mass = xr.DataArray([2.0, 3], {"site": ["a", "b"]})
    for seeds, masses in [(table, mass), (table.rename_axis("site").to_xarray(), pd.Series({"a": 2.0, "b": 3.0}))]:
        assert last(tw.trace(physics, box(), seeds, mass=masses, **run), "mass") == 2
        with pytest.raises(tw.BadInput, match="their site in different orders"):
            tw.trace(physics, box(), seeds, mass=masses[::-1], **run)


@pytest.mark.parametrize(("kind", "other_kind"), [("Int64", "Int64"), ("Int64", object), ("Float64", float), (object, object)])
@pytest.mark.parametrize("levels", [1, 2])
def test_labels_that_hold_a_missing_one_must_be_in_one_order_too(kind, other_kind, levels):
    def series(values, dtype):
        index = pd.Index([np.nan if dtype is float else pd.NA, 1, 2], dtype)
        return pd.Series(values, index if levels == 1 else pd.MultiIndex.from_arrays([index, [0, 0, 0]]))

    physics, run = tw.physics(tw.rk4, mass=0.0), DAY | {"x": series([3e5, 4e5, 5e5], kind)}
    mass = series([1.0, 2, 3], other_kind)
    assert tw.trace(physics, box(), **run, mass=mass).mass.values[:, -1].tolist() == [1, 2, 3]
    with pytest.raises(tw.BadInput, match="different orders"):
        tw.trace(physics, box(), **run, mass=mass.iloc[::-1])


@pytest.mark.parametrize("form", [lambda n: [n, 0], lambda n: {n}, lambda n: {"run": n}])
def test_labels_may_be_lists_and_their_like(form):
    def series(values, labels):
        return pd.Series(values, pd.Index(list(map(form, labels)), object))

    physics, run = tw.physics(tw.rk4, mass=0.0), DAY | {"x": series([3e5, 4e5], [1, 2])}
    assert tw.trace(physics, box(), **run, mass=series([1.0, 2], [3, 4])).mass.values[:, -1].tolist() == [1, 2]
    with pytest.raises(tw.BadInput, match="different orders"):
        tw.trace(physics, box(), **run, mass=series([1.0, 2], [2, 1]))


def test_labels_that_are_no_reordering_of_each_other_are_paired_by_their_places():
    def masses(x, mass):
        return tw.trace(tw.physics(tw.rk4, mass=0.0), box(), **DAY | {"x": x}, mass=mass).mass.values[:, -1].tolist()

    x = pd.Series([3e5, 4e5, 5e5, 6e5])
    stacked = xr.DataArray([[1.0, 2], [3, 4]], {"a": [0, 1], "b": [0, 1]}).stack(p=("a", "b"))
    assert masses(x.to_xarray(), stacked.to_series()) == masses(x, stacked) == [1, 2, 3, 4]
    assert masses(x.to_xarray(), pd.Series([1.0, 2, 3, 4], [0, 1, 0, 1])) == [1, 2, 3, 4]
    assert masses(x.to_xarray(), pd.Series([1.0, 2, 3, 4], pd.Index(range(4), "Int64"))) == [1, 2, 3, 4]
    with pytest.raises(tw.BadInput, match="different orders"):
        masses(stacked * 1e5, stacked.to_series()[::-1])


@pytest.mark.parametrize("tag", [np.array([2**60 + 1], object), 2**70 + 1, str(2**60 + 1)])
@pytest.mark.parametrize("plain", [False, True])
def test_a_whole_starting_value_is_not_rounded_whatever_holds_it(tag, plain):
    @tw.physics(tag=0, digit=0, seen=0.0)
    def last_digit(p, field, dt):
        p.digit = p.tag % 10

    with pytest.raises(tw.BadInput, match="tag"):
        tw.trace(last_digit, box(), tag=tag, plain=plain, **DAY)
    assert last(tw.trace(last_digit, box(), seen=tag, plain=plain, **DAY), "seen") == float(np.ravel(tag)[0])


@pytest.mark.parametrize("kind", [collections.UserDict, collections.ChainMap])
def test_a_change_leaves_the_callers_parameter_alone_whatever_its_type(kind):
    @tw.physics(seen=0.0)
    def decay(p, field, dt, rates=None):
        p.seen = rates["decay"]

    rates = kind({"decay": 1.0})
    result = tw.trace(decay, box(), parameters={"rates": rates}, changes={"physics.parameters.rates.decay": 5.0}, **DAY)
    assert (last(result, "seen"), rates["decay"]) == (5, 1)


def test_an_index_that_is_a_keyword_but_for_its_capitals_is_not_dropped(tmp_path):
    table = pd.DataFrame({"x": 5e5, "y": 5e5, "z": 50, "Mass": [3.0, 500]}).set_index("Mass")
    physics, run = tw.physics(tw.rk4, mass=1.0), {"runtime": "1d", "step": "6h"} | QUIET
    with pytest.raises(tw.BadInput, match="did you mean `mass`"):
        tw.trace(physics, box(), table, **run)
    assert last(tw.trace(physics, box(), table, mass=2.0, **run), "mass") == 2
    with pytest.raises(tw.BadInput, match="did you mean `mass`"):
        masses_in_reference(tmp_path, table.assign(x=0.5, y=0.5, z=0.5))


class Table:
    """Like polars' DataFrame and pyarrow's Table, it has names but no keys()."""

    def __init__(self, frame, names):
        self.frame = frame
        setattr(self, names, list(frame))

    def __getitem__(self, name):
        return self.frame[name].tolist()

    def __array__(self, dtype=None, copy=None):
        return self.frame.to_numpy()


TABLES = {
    "polars": lambda frame: Table(frame, "columns"),
    "pyarrow": lambda frame: Table(frame, "column_names"),
    "named tuples": lambda frame: list(frame.itertuples(index=False)),
    "Series": lambda frame: [row for _, row in frame.iterrows()],
    "upper level": lambda frame: frame.groupby(level=0).agg(["mean"]),
    "lower level": lambda frame: pd.concat({"start": frame}, axis=1),
    "DataArray": xr.DataArray,
    "no index": lambda frame: xr.DataArray(frame.values, {"name": ("j", np.array(list(frame), "S"))}, ("i", "j")),
}


def starts_of(seeds, folder):
    (folder / "carry.py").write_text("import tidewright as tw\n@tw.physics(mass=1.0)\ndef carry(p, field, dt):\n    pass\n")
    flat = {"source": "double-gyre", "cells": [8, 4], "interval": 0.25}
    first = tw.reference(JOB | {"field": flat, "physics": {"source": folder / "carry.py"}}, seeds=seeds).isel(obs=0)
    return [first[name].values.tolist() for name in ("x", "y", "mass")]


@pytest.mark.parametrize("form", TABLES.values(), ids=list(TABLES))
def test_named_columns_go_by_name_whatever_holds_them(tmp_path, form):
    table = pd.DataFrame({"y": [0.25, 0.5], "x": [0.75, 0.125], "mass": [3.0, 500]})
    assert starts_of(form(table), tmp_path) == [[0.75, 0.125], [0.25, 0.5], [3, 500]]
    with pytest.raises(tw.BadInput, match="^seeds: name the columns"):
        starts_of(form(table[["y", "x"]].set_axis(["north", "east"], axis=1)), tmp_path)


def test_a_column_of_structs_is_not_taken_by_place(tmp_path):
    class Structs:
        """Like such a Series of polars."""

        dtype = "Struct({'y': Float64, 'x': Float64})"

        def __array__(self, dtype=None, copy=None):
            return np.array([[0.25, 0.75]])

    with pytest.raises(tw.BadInput, match="^seeds: .*unnest"):
        starts_of(Structs(), tmp_path)


def test_only_columns_without_names_go_by_their_places(tmp_path):
    rows = np.array([[0.75, 0.25], [0.125, 0.5]])
    table, named = pd.DataFrame(rows), pd.DataFrame(rows, columns=["x", "y"])
    for seeds in (
        *(rows, rows.tolist(), list(rows), tuple(map(tuple, rows)), table, xr.DataArray(rows), xr.DataArray(table)),
        *(TABLES[form](table) for form in ("named tuples", "Series")),
        Table(table.add_prefix("column_"), "columns"),
        xr.DataArray(table.set_axis(["Paris", "Oslo"])),
    ):
        assert starts_of(seeds, tmp_path) == [[0.75, 0.125], [0.25, 0.5], [1, 1]]
    columns = collections.namedtuple("Columns", "y x")(named.y.values, named.x.values)
    assert starts_of(columns, tmp_path) == [[0.75, 0.125], [0.25, 0.5], [1, 1]]
    for seeds in (named.T, xr.DataArray(named.T), [named.iloc[0], (0.5, 0.125)]):
        with pytest.raises(tw.BadInput, match="^seeds: .*rows"):
            starts_of(seeds, tmp_path)


@pytest.mark.parametrize(
    ("name", "units"),
    [
        *[("lead", "months"), ("age", "days"), ("age", "years"), ("lead", "weeks"), ("age", "yr"), ("lead", "pentads")],
        ("age", "a"),
    ],
)
def test_a_dimension_that_counts_time_is_not_taken_for_levels(name, units):
    def field(name, units):
        return globe().rename(level=name).assign_coords({name: (name, [300.0, 500, 850], {"units": units})})

    with pytest.raises(tw.BadInput, match=f'"{name}".*select one'):
        tw.trace(tw.rk4, field(name, units), **HOUR)
    assert last(tw.trace(tw.rk4, field("k", "m"), **HOUR), "z") == 500


@pytest.mark.parametrize("physics", [tw.rk4, parameter])
def test_a_column_with_spaces_around_its_name_is_not_ignored(physics):
    seeds = pd.DataFrame({"lon": [20], "lat": 0, "z": 500, " note": "a", " time": pd.Timestamp("2020-01-02")})
    hour = {"runtime": "1h", "step": "1h"} | QUIET
    for each in (seeds, seeds.set_index(" time")):
        with pytest.raises(tw.BadInput, match="^seeds: the column ` time` is named like the time"):
            tw.trace(physics, globe(), each, **hour)
    for marked in ("\ufefftime", "\xef\xbb\xbftime", "# time", ' "time"'):
        with pytest.raises(tw.BadInput, match="^seeds: the column .* is named like the time"):
            tw.trace(physics, globe(), seeds.rename(columns={" time": marked}), **hour)
    assert last(tw.trace(physics, globe(), seeds.drop(columns=" time"), **hour), "z") == 500


def test_nor_is_one_with_more_in_its_name():
    seeds = pd.DataFrame({"lon": [20], "lat": 0, "z": 500, "time [UTC]": pd.Timestamp("2020-01-02")})
    with pytest.raises(tw.BadInput):
        tw.trace(tw.rk4, globe(), seeds, **{"runtime": "1h", "step": "1h"} | QUIET)


def test_time_zones_in_a_field_and_lazy_tables_of_seeds_are_bad_input():
    with pytest.raises(tw.BadInput, match="^field: `time` has a time zone"):
        tw.trace(tw.rk4, box(pd.date_range("2020-01-01", periods=4, tz="Asia/Tokyo")), **DAY)

    class Lazy(dict):
        """As dask's DataFrame, whose index has no `names`."""

        iloc, index, columns = None, None, ["x", "y", "z"]

    with pytest.raises(tw.BadInput, match="^seeds: .*compute"):
        tw.trace(tw.rk4, box(), Lazy(x=[1], y=[1], z=[1]), runtime="1h", step="1h", **QUIET)
