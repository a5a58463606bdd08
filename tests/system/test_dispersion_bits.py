"""Every form of the dispersion has the same bits, over a mountain. And the maps that are made of it."""

import itertools
import tomllib

import model_levels as model
import numpy as np
import pytest
import tidewright as tw
import tomli_w
import xarray as xr
from harness import Reference, tidewright
from model_levels import LAT, LON, VALUES, write_job

PARAMETERS = {"boundary_layer": "blh", "stress_x": "east", "stress_y": 0.02, "heat_flux": "heat", "density": 2500}
PARAMETERS |= {"rain": "tp", "rain_top": 4000, "washout": [5e-5, 0.8], "snow_washout": [2e-5, 0.3]}
FIELD = {"temperature": "t", "top_and_bottom": "reflect", "positive": {"heat": "up"}, "periods": {"tp": "1h"}}
FIELD |= {"units": {"east": "Pa", "heat": "W m-2"}, "scalars": ["blh", "east", "heat", "tp"]}
RELEASE = {"name": "ash", "region": [[2, 12], [43, 52]], "height": [0, 3000], "mass": 1e6, "count": 300}
RELEASE |= {"diameter": {"median": 2e-5, "sigma": 3}}
GRID = {"name": "ash", "x": [0, 20, 10], "y": [40, 55, 5], "weight": "deposit", "every": "2h"}

CPP = """
#include <tidewright/dispersion.hpp>
namespace tw = tidewright;
struct Ash {
  struct State { tw::Parcel parcel; };
  tw::Dispersion dispersion;
  explicit Ash(const tw::Parameters& p) : dispersion(p) {}
  void seed(tw::Particle<State>& p, tw::Random&, const tw::Parameters& start) const { p.state.parcel = dispersion.parcel(start); }
  STEP
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    dispersion.record(p.state.parcel, out);
  }
};
TIDEWRIGHT_PHYSICS(Ash)
"""
SOURCES = {
    "one.cpp": CPP.replace(
        "STEP",
        "void step(tw::Particle<State>& p, const tw::Field& f, double dt, tw::Random& r) const "
        "{ tw::rk4(p, f, dt); dispersion.apply(p, f, dt, r); }",
    ),
    "batch.cpp": CPP.replace(
        "STEP",
        "void step(tw::Batch<State>& b, const tw::Field& f, double dt) const { tw::rk4(b, f, dt); dispersion.apply(b, f, dt); }",
    ),
    "ash.py": "import tidewright as tw\nash = tw.physics(tw.rk4, tw.atmosphere.dispersion)\n",
}


def study(folder, physics=None, members=1, **sections):
    """Stable, neutral and unstable air lie side by side, and the heat flux has a gap."""
    zeros, waves = 0 * VALUES["ps"], np.sin(LON / 2 + LAT[:, None]).astype("f4")
    for member in range(members):
        values = {
            "blh": zeros + 900 + 850 * np.cos(LON).astype("f4"),
            "east": zeros + 0.4 * waves[::-1],
            "heat": zeros + 150 * waves**5,
        }
        values["tp"] = zeros + (1 + member) * 1e-3 * np.maximum(waves, 0)
        if members == 1:
            values["heat"][:, 10, 4] = np.nan
        model.write_cf(folder / f"m{member}.nc", names=[*VALUES, *values], values=values)
    physics = (physics or {"name": "atmosphere"}) | {"parameters": PARAMETERS}
    field = FIELD | {"files": [f"m{member}.nc" for member in range(members)]}
    return write_job(
        folder, field=field, particles={"file": None}, release=[RELEASE], physics=physics, grid=[GRID], **sections
    )


@pytest.mark.parametrize(
    "time", [{}, {"start": "2020-01-01T06:00:00Z", "end": "2020-01-01T00:00:00Z"}], ids=["forward", "backward"]
)
def test_a_cluster_has_the_references_bits(cluster, tmp_path, time):
    job = study(tmp_path, time=time)
    status = cluster.status(cluster.trace(job))
    assert status["digest"] == Reference(job).digest
    endings = status["endings"]
    assert endings["missing_data"] > 0 and endings["reached_end"] > 100 and (time or endings["stopped"] > 0)


@pytest.mark.parametrize("source", SOURCES)
def test_a_users_physics_has_them_too(tmp_path, source):
    wanted = model.records(study(tmp_path), "--fast")
    (tmp_path / source).write_text(SOURCES[source])
    for options in ([], ["--fast"]):
        got = model.records(study(tmp_path, {"source": source}), *options)
        assert len(got.columns) == len(wanted.columns) - 2 and got.equals(wanted[got.columns])


@pytest.mark.parametrize("source", ["batch.cpp", "ash.py"])
def test_a_users_physics_needs_a_density_for_its_diameters(tmp_path, source):
    (tmp_path / source).write_text(SOURCES[source])
    job = study(tmp_path, {"source": source})
    keys = tomllib.loads(job.read_text())
    parameters, release = keys["physics"]["parameters"], keys["release"][0]

    def said(expect):
        job.write_text(tomli_w.dumps(keys))
        return tidewright("reference", job, expect=expect).stderr

    del parameters["density"]
    assert "needs the particles' density" in said(2)
    del release["diameter"]
    said(0)
    parameters["diameter"] = 1e-5
    assert ("needs the particles' density" if source.endswith(".cpp") else "diameter has no use") in said(2)
    if source.endswith(".cpp"):  # one that asks for it may have a law of its own
        release["diameter"] = parameters.pop("diameter")
        (tmp_path / source).write_text(
            SOURCES[source].replace("dispersion.parcel(start)", '{1, start.number("diameter")}')
        )
        said(0)


@pytest.mark.parametrize("source", [None, "batch.cpp", "ash.py"])
def test_diameters_that_are_brought_need_a_density_too(tmp_path, source):
    if source:
        (tmp_path / source).write_text(SOURCES[source])
    physics = source and {"source": source}
    first = study(tmp_path, physics, time={"end": "2020-01-01T01:00:00Z"})
    tidewright("reference", first, "-o", tmp_path / "ash.nc")
    xr.load_dataset(tmp_path / "ash.nc").drop_vars("diameter").to_netcdf(tmp_path / "sizeless.nc")
    (tmp_path / "ash.csv").write_text("lon,lat,z,diameter\n4,50,80000,0\n5,50,80000,1e-5\n")
    (tmp_path / "gas.csv").write_text("lon,lat,z,diameter\n4,50,80000,0\n")
    keys = tomllib.loads(first.read_text()) | {"grid": [], "release": []}
    del keys["physics"]["parameters"]["density"]

    def said(particles, expect, start, *options):
        keys["time"] |= {"start": f"2020-01-01T0{start}:00:00Z", "end": f"2020-01-01T0{start + 1}:00:00Z"}
        first.write_text(tomli_w.dumps({name: each for name, each in keys.items() if each} | {"particles": particles}))
        return tidewright("reference", first, *options, expect=expect).stderr

    assert "density = 2500" in said({"from": "ash.nc"}, 2, 1)
    said({"from": "sizeless.nc"}, 0, 1)
    values = {"values": ["diameter"]} if source == "batch.cpp" else {}
    assert "density = 2500" in said({"file": "ash.csv"} | values, 2, 0)
    said({"file": "gas.csv"} | values, 0, 0, "-o", tmp_path / "gas.nc")
    said({"from": "gas.nc"}, 0, 1)


def test_a_diameter_that_python_gives_itself_needs_a_density(tmp_path):
    def swell(p, field, dt):
        if p.lon > 8:
            p.diameter = 1e-5

    study(tmp_path)
    field = {"files": [str(tmp_path / "m0.nc")], "wind": ["u", "v", "w"], "temperature": "t"}
    common = {"runtime": "1h", "step": "10min", "parameters": {"dry_velocity": 0.01}, "y": [52.0] * 2, "z": [8e4] * 2}
    own = tw.physics(tw.rk4, swell, tw.atmosphere.dispersion)
    tw.trace(own, field, x=[3.0, 4.0], **common)
    with pytest.raises(tw.TidewrightError, match="density = 2500"):
        tw.trace(own, field, x=[3.0, 13.0], **common)


def test_from_python(tmp_path):
    study(tmp_path)
    options = {key: each for key, each in FIELD.items() if key != "scalars"}
    common = {
        "field": {"files": [str(tmp_path / "m0.nc")], "wind": ["u", "v", "w"]} | options,
        "runtime": "1h",
        "step": "10min",
    }
    common |= {"parameters": PARAMETERS | {"diameter": 3e-5}, "x": [4.0, 13.0], "y": [52.0, 52.0], "z": [95e3, 96e3]}
    own = tw.physics(tw.rk4, tw.atmosphere.dispersion)
    wanted = tw.trace("atmosphere", **common)
    for got in (tw.trace(own, **common), own.debug(**common)):
        assert (got.mass == wanted.mass).all() and (got.z == wanted.z).all() and got.mass.min() < 0.5
    with pytest.raises(tw.BadInput, match="sign"):
        tw.trace(own, **common | {"field": common["field"] | {"positive": {}}})


def test_a_job_goes_on_with_its_masses_and_diameters(tmp_path):
    first = study(tmp_path, time={"end": "2020-01-01T03:00:00Z"})
    tidewright("reference", first, "-o", tmp_path / "first.nc")
    second = study(tmp_path, time={"start": "2020-01-01T03:00:00Z"})
    tidewright("reference", second, "--set", 'particles.from="first.nc"', "-o", tmp_path / "second.nc")
    before, after = (xr.load_dataset(tmp_path / f"{name}.nc").squeeze() for name in ("first", "second"))
    for name in ("mass", "diameter"):
        assert (after[name][:300, 0].values == before[name].to_pandas().ffill(axis=1).iloc[:, -1].values).all()
    assert after.diameter[300:, 0].std() > 1e-5


def test_the_share_of_members_over_a_limit(cluster, tmp_path):
    job, limit = study(tmp_path, members=4), 4e-7
    tidewright("export", cluster.trace(job), "--cluster", cluster.file, "--grid", "ash", "--as", "deposition", "--exceeds", limit,
               "-o", tmp_path / "ash.nc")  # fmt: skip
    maps = xr.load_dataset(tmp_path / "ash.nc")
    assert maps.equals(tw.reference_grid(job, "ash", "deposition", exceeds=limit))
    assert maps.deposition_exceedance.equals((maps.deposition > limit).mean("member"))
    assert set(np.unique(maps.deposition_exceedance)) > {0, 0.25, 1}
    areas = model.RADIUS**2 * np.radians(2) * np.sin(np.radians(maps.y_bounds)).diff("bounds").squeeze()
    assert (maps.deposition * areas).values == pytest.approx(
        tw.reference_grid(job, "ash").ash.cumsum("time").values, rel=1e-12
    )


@pytest.mark.parametrize(
    ("options", "word"),
    [
        (["--set", 'grid.weight="mass"'], "each second"),
        (["--set", "grid.z=[50000, 100000]"], "layers"),
        (["--exceeds", "1", "--member", "0"], "all the members"),
        (["--exceeds", "nan"], "number"),
    ],
)
def test_what_is_no_deposition(tmp_path, options, word):
    command = ["reference", study(tmp_path), "--grid", "ash", "--as", "deposition", "-o", tmp_path / "ash.nc", *options]
    assert word in tidewright(*command, expect=2).stderr


PROCESSES = [
    [{}, {"boundary_layer": "blh"}, {"boundary_layer": "blh", "friction_velocity": 0.3, "heat_flux": "heat"}],
    [
        {},
        {"dry_velocity": 0.01},
        {"density": 2000, "diameter": 3e-5},
        {"density": 2000, "diameter": 1e-6, "dry_velocity": 0.01},
    ],
    [{}, {"rain": "tp", "rain_top": "blh", "washout": [5e-5, 0.8], "max_age_days": 0.1}],
]


def test_the_processes_in_any_mixture(tmp_path):
    job = study(tmp_path)
    keys = tomllib.loads(job.read_text())
    del keys["grid"], keys["release"][0]["diameter"]
    for mixing, dry, wet in itertools.product(*PROCESSES):
        keys["physics"]["parameters"] = mixing | dry | wet
        job.write_text(tomli_w.dumps(keys))
        paths = model.records(job)
        assert paths.equals(model.records(job, "--fast"))
        assert [name in paths and paths[name].max() > 0 for name in ("dry", "wet")] == [bool(dry), bool(wet)]


def test_a_python_physics_ignores_no_boundary_layer(tmp_path):
    """Without turbulence the built-in physics mixes by its simple scheme, which in Python is a step of its own."""
    keys = tomllib.loads((job := study(tmp_path)).read_text())
    keys["physics"]["parameters"] = {"boundary_layer": "blh", "density": 2500}
    job.write_text(tomli_w.dumps(keys))
    wanted = tw.reference(job).mass
    keys["physics"] = {"source": "ash.py", "parameters": keys["physics"]["parameters"]}
    job.write_text(tomli_w.dumps(keys))
    (tmp_path / "ash.py").write_text(SOURCES["ash.py"])
    assert "tw.atmosphere.boundary_layer" in tidewright("reference", job, expect=2).stderr
    (tmp_path / "ash.py").write_text(SOURCES["ash.py"].replace("tw.rk4,", "tw.rk4, tw.atmosphere.boundary_layer,"))
    np.testing.assert_array_equal(tw.reference(job).mass, wanted)


def test_snow_needs_the_fields_own_temperature(tmp_path):
    keys = tomllib.loads((job := study(tmp_path)).read_text())
    del keys["field"]["temperature"]
    job.write_text(tomli_w.dumps(keys))
    done = tidewright("reference", job, expect=None)
    assert done.returncode and "field.temperature" in done.stderr


@pytest.mark.parametrize("source", [None, "ash.py", "batch.cpp", "with_header.cpp"])
def test_a_footprint_cannot_pass_over_deposition(tmp_path, source):
    if source == "with_header.cpp":
        (tmp_path / "lab.hpp").write_text("#include <tidewright/dispersion.hpp>\n")
        (tmp_path / source).write_text(SOURCES["one.cpp"].replace("<tidewright/dispersion.hpp>", '"lab.hpp"'))
    elif source:
        (tmp_path / source).write_text(SOURCES[source])
    job = study(
        tmp_path, source and {"source": source}, time={"start": "2020-01-01T06:00:00Z", "end": "2020-01-01T05:00:00Z"}
    )
    keys = tomllib.loads(job.read_text())
    for weight, code in (({}, 2), ({"weight": "mass"}, 0)):
        keys["grid"] = [{"name": "g", "x": [0, 20, 10], "y": [40, 55, 5], "vertical": "height", "z": [0, 100]} | weight]
        job.write_text(tomli_w.dumps(keys))
        said = tidewright(
            "reference", job, "--grid", "g", "--as", "footprint", "-o", tmp_path / "g.nc", expect=code
        ).stderr
        assert ("deposition" in said) == (not weight)


def test_an_unused_header_deposits_nothing(tmp_path):
    (tmp_path / "own.cpp").write_text(
        """#include <tidewright/dispersion.hpp>
        namespace tw = tidewright;
        struct Own {
          explicit Own(const tw::Parameters& p) { p.number("density"); }
          void step(tw::Particle<>&, const tw::Field&, double, tw::Random&) const {}
        };
        TIDEWRIGHT_PHYSICS(Own)"""
    )
    job = study(tmp_path, time={"start": "2020-01-01T06:00:00Z", "end": "2020-01-01T05:00:00Z"})
    keys = tomllib.loads(job.read_text()) | {"physics": {"source": "own.cpp", "parameters": {"density": 1}}}
    keys["grid"] = [{"name": "g", "x": [0, 20, 10], "y": [40, 55, 5], "vertical": "height", "z": [0, 100]}]
    job.write_text(tomli_w.dumps(keys))
    tidewright("reference", job, "--grid", "g", "--as", "footprint", "-o", tmp_path / "g.nc")
