"""Whatever a job file, a --set or a seed file gives is used, or refused."""

import model_levels as model
import pytest
import tidewright as tw
from harness import tidewright
from model_levels import records, write_job

NAME, HALF_LIFE = ("physics.name", "atmosphere"), ("physics.parameters.half_life_days", 0.25)
SWITCH = "import tidewright as tw\n@tw.physics(mass=1.0)\ndef decay(p, field, dt, {}):\n    p.mass = 0.5 if decays else 1.0\n"


@pytest.fixture
def folder(tmp_path):
    model.write_cf(tmp_path / "a.nc", names=list(model.VALUES), values={name: 0 * model.VALUES[name] for name in "uvw"})
    return tmp_path


@pytest.mark.parametrize(
    ("physics", "changes", "mass"),
    [
        ({}, [HALF_LIFE, NAME], 0.5),
        ({}, [NAME, HALF_LIFE], 0.5),
        ({"name": "atmosphere", "parameters": {"half_life_days": 0.25}}, [NAME], 0.5),
        ({"source": "mine.cpp", "parameters": {"spread": 1}}, [HALF_LIFE, NAME], 0.5),
        ({"name": "atmosphere", "source": "mine.cpp", "parameters": {"spread": 1}}, [NAME], 1),
    ],
)
def test_naming_a_physics_drops_only_the_parameters_of_the_one_that_it_replaces(folder, physics, changes, mass):
    job = write_job(folder, physics=physics)
    assert records(job, *(f"--set={key}={value}" for key, value in changes)).mass.iloc[-1] == pytest.approx(mass)
    assert float(tw.reference(job, dict(changes)).mass[0, -1]) == pytest.approx(mass)


@pytest.mark.parametrize("start", [{"count": 1}, {"release": [{"name": "a", "place": [5, 45, 5e4], "count": 1}]}])
@pytest.mark.parametrize("setting", ["outside=banana", "outside=drop", "dropped=5", "dropped=a.txt", 'values=["mass"]'])
def test_keys_of_a_seed_file_need_one(folder, start, setting):
    job = write_job(folder, particles={"file": None, "count": start.get("count")}, release=start.get("release", []))
    assert f"particles.{setting.partition('=')[0]}" in tidewright("reference", job, "--set", f"particles.{setting}", expect=2).stderr


@pytest.mark.parametrize("heading", ["Time", "TIME"])
def test_a_column_that_is_the_time_but_for_its_capitals_is_not_ignored(folder, heading):
    def run(more="", heading=heading, **particles):
        job = write_job(folder, particles=particles)
        (folder / "seeds.csv").write_text(f"x,y,z,{heading}{more}\n5,45,5e4,2020-01-01T01:00:00Z{',' * bool(more)}\n")
        return tidewright("reference", job).stdout

    assert run() == run(heading="Sighted", release="2020-01-01T01:00:00Z")
    assert run(",time", columns={"time": "time"}) == run(heading="Sighted", release="2020-01-01T00:00:00Z") != run()


def test_units_must_be_those_of_something(folder):
    tidewright("reference", write_job(folder, field={"units": {"u": "cm/s", "t": "K", "ap": "Pa", "lat": "degrees_north"}}))
    assert "field.units.U" in tidewright("reference", write_job(folder, field={"units": {"U": "cm/s"}}), expect=2).stderr


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('sonde,x,y,z\nA,1,45,5e4\n"#2",2,45,5e4\n# east\nC,3,45,5e4', [1, 2, 3]),
        ("sonde,x,y,z\nA,1,45,5e4\n#2,2,45,5e4\nC,3,45,5e4", "line 3"),
        ("sonde,x,y,z\nA,1,45,5e4\n# B,2,45,5e4\nC,3,45,5e4", "line 3"),
        ('# by me, today\nx,y,z\n1,45,5e4\n# a 5" one\n# east, north, up\n#2,45,5e4\n# 2,45,5e4\n3,45,5e4', [1, 3]),
        ("x,y,z\n1,45,5e4\n#N/A,45,5e4\n3,45,5e4", "line 3"),
        ("sonde,x,y,z\n#1,#N/A,#N/A,#N/A\nC,3,45,5e4", "line 2"),
    ],
)
def test_a_row_is_not_taken_for_a_comment(folder, text, expected):
    job = write_job(folder)
    (folder / "seeds.csv").write_text(text)
    if isinstance(expected, str):
        assert expected in tidewright("reference", job, expect=2).stderr
    else:
        assert records(job).groupby("trajectory").first().lon.tolist() == expected


def test_a_coordinate_may_be_a_starting_value_too(folder):
    (folder / "mine.cpp").write_text(
        """#include <tidewright/physics.hpp>
        namespace tw = tidewright;
        struct Mine {
          struct State { double z; };
          void seed(tw::Particle<State>& p, tw::Random&, const tw::Parameters& start) const { p.state.z = start.number("z"); }
          void step(tw::Particle<State>&, const tw::Field&, double, tw::Random&) const {}
          void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const { out("first_z", p.state.z); }
        };
        TIDEWRIGHT_PHYSICS(Mine)"""
    )
    job = write_job(folder, [(5, 45, 4e4)], particles={"values": ["x", "z"]}, physics={"source": "mine.cpp"})
    assert records(job).first_z.tolist() == [4e4, 4e4]
    (folder / "seeds.csv").write_text("x,y,z,time\n5,45,4e4,2020-01-01T00:00:00Z\n")
    assert "make it a number" in tidewright("reference", job, "--set", 'particles.values=["time"]', expect=2).stderr


@pytest.mark.parametrize(("argument", "text"), [("decays=True", "False"), ("decays=True", "no"), ("decays=1.0", ".0"), ("decays", "False"), ("decays=None", "None"), ("decays=()", "()")])
def test_a_text_does_not_pass_for_true(folder, argument, text):
    (folder / "decay.py").write_text(SWITCH.format(argument))
    job = write_job(folder, physics={"source": "decay.py"})
    assert records(job, "--set", "physics.parameters.decays=false").mass.iloc[-1] == 1
    assert "`decays`" in tidewright("reference", job, "--set", f"physics.parameters.decays={text}", expect=2).stderr


def test_a_text_that_the_function_expects_is_taken(folder):
    (folder / "decay.py").write_text(SWITCH.format("decays=1.0").replace("if decays", 'if decays in ("fast", "slow")'))
    job = write_job(folder, physics={"source": "decay.py", "parameters": {"decays": "fast"}})
    assert records(job).mass.iloc[-1] == 0.5


@pytest.mark.parametrize("start", ["2020-01-01T00:00:00Z", "2020-01-01T01:00:00.3Z"])
def test_a_short_run_on_dated_files_has_whole_steps(folder, start):
    def job(**keys):
        return write_job(folder, [(5, 45, 5e4)], time={"start": start, "end": None, "step": 0.01, "record_every": 0.01} | keys)

    assert len(records(job(runtime=0.1))) == 11
    assert len(records(job(end=start[:19] + ".4Z"))) == (11 if ".3" in start else 41)
    assert "steps long" in tidewright("reference", job(runtime=0.10001), expect=2).stderr
