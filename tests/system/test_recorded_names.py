"""A name gives the one thing that has it, in selections, conditions, exports and jobs that go on."""

import json

import numpy as np
import pytest
import tidewright as tw
from python_fields import JET, QUIET, globe
from tidewright.language import conditions
from tidewright.language.condition_command import compiled

RECORDED = {"pm2.5": 1.0, "pm2_5": 2.0, "first": 1.0, "history": 1.0, "stop": 1.0}
RECORDED |= {f"c_{chr(0x430 + n)}": float(n) for n in range(32)}


@pytest.fixture(scope="module")
def lab(cluster):
    return tw.Cluster(cluster.file)


@pytest.fixture(scope="module")
def job(lab):
    still = tw.physics(tw.rk4)

    @still.record
    def _(p, field):
        return RECORDED

    spec = {"field": JET, "time": {"runtime": 1, "step": 0.5}, "particles": {"count": 2}, "physics": still}
    return lab.submit(spec).wait(progress=False)


def test_a_name_that_needs_no_change_keeps_its_variable(job):
    assert job.dataset(variables="pm2_5").pm2_5[0, 0] == 2
    assert job.scan("p.pm2_5 == 2 and p.recorded_pm2_5 == 1").trajectory.values.tolist() == [0, 1]


def test_many_names_that_differ_only_outside_ascii_are_exported(job, tmp_path):
    for out in ("a.nc", "a.zarr"):
        variables = tw.open_dataset(job.export(tmp_path / out)).data_vars.values()
        assert {each.long_name: float(each[0, 0]) for each in variables if each.long_name in RECORDED} == RECORDED


@pytest.mark.parametrize(
    "condition", ["p.first == 1", "1 != p.history", "p.stop in (1, 2)", "True if p.first else False"]
)
def test_a_method_is_not_compared_in_place_of_a_variable(condition):
    with pytest.raises(tw.BadInput, match="p.recorded"):
        compiled(condition, dict.fromkeys(("first", "history", "stop"), False))


def test_but_the_methods_still_work_beside_such_variables(job):
    found = job.scan('p.first.first + p.recorded("history") + p.history("stop", 2)[0] == 3')
    assert found.trajectory.values.tolist() == [0, 1]


def test_an_imported_condition_does_not_hide_a_files_own_function(tmp_path):
    (tmp_path / "others.py").write_text(
        "import tidewright as tw\ndef part(p):\n    return p.x < 0\n@tw.condition()\ndef west(p):\n    return part(p)\n"
    )
    (tmp_path / "mine.py").write_text("from others import west\ndef east(p):\n    return p.x > 0\n")
    assert "def west" in compiled(f"{tmp_path / 'others.py'}:west", {"x": False})
    with pytest.raises(tw.BadInput, match="it has west, east"):
        compiled(str(tmp_path / "mine.py"), {"x": False})


BEYOND = "def beyond(p, limit=0.0):\n    return p.x > limit\n"


@pytest.mark.parametrize(
    "text",
    [
        BEYOND + "meant = functools.partial(beyond, limit=0.98)",
        BEYOND + "meant = functools.wraps(beyond)(lambda p: beyond(p, 0.98))",
        BEYOND + "@functools.cache\ndef meant(p):\n    return beyond(p, 0.98)",
        BEYOND + "class Far:\n    def __call__(self, p):\n        return beyond(p, 0.98)\nmeant = Far()",
        BEYOND + "meant = tw.condition()(lambda p: beyond(p, 0.98))",
        "@tw.condition()\ndef beyond(p):\n    return p.x > 0\ndef meant(p):\n    return p.x > 0.98\nALL = [meant]",
    ],
)
def test_of_two_possible_conditions_neither_is_chosen(tmp_path, text):
    (file := tmp_path / "two.py").write_text(f"import functools, tidewright as tw\n{text}\n")
    with pytest.raises(tw.BadInput, match="it has beyond, meant"):
        compiled(str(file), {"x": False})


def test_what_cannot_be_a_condition_needs_no_name(tmp_path):
    (file := tmp_path / "one.py").write_text(
        "from functools import partial\nfrom math import *\nLIMIT = 0.98\n"
        "def beyond(p, limit):\n    return p.x > limit\nmeant = also = partial(beyond, limit=LIMIT)\n"
    )
    assert compiled(str(file), {"x": False}) == compiled(f"{file}:meant", {"x": False})


def test_a_local_variable_makes_no_imported_function_a_condition(tmp_path):
    (file := tmp_path / "one.py").write_text("from math import *\ndef far(p):\n    gamma = p.x\n    return gamma > 1\n")
    assert compiled(str(file), {"x": False}) == compiled(f"{file}:far", {"x": False})


def test_a_history_that_grows_is_not_compiled_for_each_length(monkeypatch):
    passes, load = [], conditions._Test._load
    monkeypatch.setattr(conditions._Test, "_load", lambda test: passes.append(load(test)))
    program = compiled('max([p.history("x", lag)[0] for lag in range(1, 101)]) > 0', {"x": False})
    assert len(passes) < 15 and json.loads(program)["keywords"][-1] == "x 100"


IN_PASCALS = """#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Still {
  void step(tw::Particle<>&, const tw::Field&, double, tw::Random&) const {}
  void record(const tw::Particle<>& p, const tw::Field&, tw::Recorder& out) const {
    out("lon", p.position[0]), out("lat", p.position[1]), out("z", p.position[2] * 100, "Pa");
  }
};
TIDEWRIGHT_PHYSICS(Still)
"""
AN_HOUR = {"runtime": "1h", "step": "1h"} | QUIET


def test_a_grid_of_records_does_not_take_a_z_in_other_units_for_the_position(lab, tmp_path):
    (tmp_path / "still.cpp").write_text(IN_PASCALS)
    job = lab.job(tw.trace(tmp_path / "still.cpp", globe(), lon=5, lat=5, z=500, cluster=lab, **AN_HOUR).tidewright_job)
    keys = {"x": [0, 10, 1], "y": [0, 10, 1], "z": [400, 600, 6e4]}
    with pytest.raises(tw.BadInput, match='add vertical = "z"'):
        job.grid("g", from_records=keys)
    grid = job.grid("g", from_records=keys | {"vertical": "z"})
    assert (grid.z.units, grid.g.values.ravel().tolist()) == ("Pa", [0, 3600])


def test_going_on_does_not_reset_a_variable_that_the_export_left_out(lab, tmp_path):
    first = tw.trace("atmosphere", globe(), {"lon": 5, "lat": 5, "z": 500, "mass": 1e6}, cluster=lab, **AN_HOUR)
    some = lab.job(first.tidewright_job).export(tmp_path / "some.nc", variables=["lon", "lat", "z", "source"])
    later = {"start": "2020-01-01T01"} | AN_HOUR
    with pytest.raises(tw.BadInput, match="'mass' was recorded, but left out"):
        tw.trace("atmosphere", globe(), continue_from=some, **later)
    assert tw.trace("rk4", globe(), continue_from=some, **later).lon[0, 0] == first.lon[0, -1]


def test_a_clusters_result_does_not_deny_its_nan(lab):
    @tw.physics(q=1.0)
    def lose(p, field, dt):
        p.q = np.nan if p.id == 1 else 1.0

    result = tw.trace(lose, globe(), lon=[5, 6], lat=5, z=500, cluster=lab, **AN_HOUR)
    assert result.tidewright_without_nan.split() == ["lon", "lat", "z"]
    lazy = lab.job(result.tidewright_job).dataset()
    assert tw.trace(lose, globe(), continue_from=lazy, start="2020-01-01T01", **AN_HOUR).q[1, 0].isnull()
