"""Grids of sums, against the same sums made from a record of every step."""

import io
import subprocess
import tomllib

import matplotlib.image
import model_levels as model
import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import tomli_w
import xarray as xr
from harness import tidewright, write_job
from python_fields import QUIET, globe

GRAVITY, GAS = 9.80665, 287.05287
SMOKE = """
#include <unistd.h>
#include <string>
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Smoke {
  struct State { double mass; };
  double scale;
  std::string gate;  // until that file exists, the job lasts by the clock
  explicit Smoke(const tw::Parameters& p) : scale(p.number("scale", 1)), gate(p.has("gate") ? p.text("gate") : "") {}
  void seed(tw::Particle<State>& p, tw::Random& random) const {
    p.state.mass = scale * tw::exp(8 * random.normal());
    p.time += 0.01 * (p.id % 30);
  }
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    tw::rk4(p, field, dt);
    p.state.mass *= 0.99;
    if (p.id % 100 == 0 && !gate.empty() && access(gate.c_str(), F_OK) != 0) usleep(500);
    if (random.uniform() < 0.002) p.stop();
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    out("mass", p.state.mass, "kg");
    out("age", float(p.time - 0.01 * (p.id % 30)));
    out("kind", int(p.id % 3));
  }
};
TIDEWRIGHT_PHYSICS(Smoke)
"""
PLAIN = {"name": "residence", "x": [0.1, 0.9, 16], "y": [0, 1, 7], "z": [0, 0.2, 0.5, 0.9], "every": 0.3}
WEIGHED = PLAIN | {"name": "smoke", "weight": "mass", "vertical": "age", "class": "kind", "classes": 3}


def smoke_job(folder, grids=(PLAIN, WEIGHED), **physics):
    job = write_job(folder, "jet", code=SMOKE, field={"members": 2}, time={"end": 1.0, "record_every": 0.01}, physics=physics)
    job.write_text(tomli_w.dumps(tomllib.loads(job.read_text()) | {"grid": list(grids)}))
    return job


def steps_of(job, *arguments):
    steps = pd.read_csv(io.StringIO(tidewright("reference", job, "--fast", *arguments).stdout), converters={c: float for c in ("x", "y", "z", "lon", "lat")})
    steps["middle"] = steps.groupby("trajectory").time.transform(lambda time: (time + time.shift()) / 2)
    return steps.dropna(subset="middle")


def grid_of(job, name, *arguments, suffix=".nc"):
    out = job.with_name(f"{name}-{abs(hash(arguments))}{suffix}")
    tidewright("reference", job, "--grid", name, "-o", out, *arguments)
    return xr.open_dataset(out, decode_times=False, engine="zarr" if suffix == ".zarr" else None).load()


def binned(grid, weights, **coordinates):
    """`coordinates` are in the variable's order."""
    places, shape = [], []
    for name, values in coordinates.items():
        bounds = grid.get(f"{name}_bounds")
        edges = np.arange(grid.sizes[name] + 1) if bounds is None else np.append(bounds[:, 0], bounds[-1, 1])
        places.append(np.searchsorted(edges, values, side="right"))
        shape.append(len(edges) + 1)
    sums = np.zeros(shape)
    np.add.at(sums, tuple(places), weights)
    return sums[(slice(1, -1),) * len(shape)]


def test_the_spread_is_scaled_exactly_with_weights_whose_squares_no_double_holds(tmp_path):
    usual = grid_of(smoke_job(tmp_path), "smoke", "--fast").smoke_spread
    assert (usual > 0).any()
    for scale in (2.0**-600, 2.0**600):
        job = smoke_job(tmp_path, parameters={"scale": scale})
        grid = grid_of(job, "smoke", "--fast", f"--set=name='{scale}'")
        np.testing.assert_allclose(grid.smoke_spread / scale, usual, rtol=1e-9)


@pytest.mark.parametrize("scale", [1e-30, 1e60])
def test_every_step_counts_once(tmp_path, scale):
    job = smoke_job(tmp_path, parameters={"scale": scale})
    steps = steps_of(job)
    when = {"member": steps.trajectory // 1000, "time": steps.middle}
    plain = grid_of(job, "residence")
    assert plain.residence.dims == ("member", "time", "z", "y", "x")
    assert plain.time_bounds.values[-1] == pytest.approx([0.9, 1.0])
    assert (plain.residence == 0.01 * binned(plain, 1, **when, z=steps.z, y=steps.y, x=steps.x)).all()
    assert 0.3 < plain.residence.sum() / (0.01 * len(steps)) < 0.9
    np.testing.assert_allclose(plain.residence_mean, plain.residence.mean("member"), atol=1e-12)
    np.testing.assert_allclose(plain.residence_spread, plain.residence.std("member"), atol=1e-12)

    weighed = grid_of(job, "smoke", "--fast", suffix=".zarr")
    age = steps.age.astype("f4").astype("f8")
    expected = binned(weighed, 0.01 * steps.mass, **when, **{"class": steps.kind}, z=age, y=steps.y, x=steps.x)
    np.testing.assert_allclose(weighed.smoke, expected, rtol=1e-12)
    assert weighed.smoke.units == "kg"
    assert (weighed.smoke == grid_of(job, "smoke").smoke).all(), "one at a time, and in batches"
    one = grid_of(job, "smoke", "--fast", "--member=1", "--class=2")
    assert (one.smoke == weighed.smoke.isel({"member": 1, "class": 2})).all()


def test_a_coordinate_may_be_the_weight(tmp_path):
    job = smoke_job(tmp_path, [PLAIN | {"weight": "x", "vertical": "y"}])
    steps, grid = steps_of(job), grid_of(job, "residence", "--fast")
    expected = binned(grid, 0.01 * steps.x, member=steps.trajectory // 1000, time=steps.middle, z=steps.y, y=steps.y, x=steps.x)
    np.testing.assert_allclose(grid.residence, expected, rtol=1e-12)


@pytest.mark.parametrize(
    ("record", "words"),
    [
        ('if (p.time < 0.5 || p.time > 0.6) out("mass", p.state.mass, "kg");', "left out the column 'mass'"),
        ('static int calls; out("mass", p.time < 0.5 || p.time > 0.9 ? 1.0 : ++calls, "kg");', "not deterministic"),
    ],
)
def test_what_only_a_grid_sees_of_a_record_is_checked(tmp_path, record, words):
    job = smoke_job(tmp_path, [WEIGHED])
    source = job.parent / tomllib.loads(job.read_text())["physics"]["source"]
    source.write_text(SMOKE.replace('out("mass", p.state.mass, "kg");', record).replace("p.stop()", "{}"))
    assert words in tidewright("reference", job, "--set=time.record_every=1", "--grid=smoke", "-o", tmp_path / "a.nc", expect=1).stderr


@pytest.mark.parametrize(
    ("grid", "scale", "code", "words"),
    [
        (WEIGHED, 1e290, 1, ["particle", "mass", "overflow"]),
        (WEIGHED | {"classes": 2}, 1, 1, ["particle", "kind = 2"]),
        (WEIGHED | {"weight": "soot"}, 1, 2, ["grid.weight", "mass"]),
        (WEIGHED | {"vertical": "height"}, 1, 2, ["surface_pressure"]),
        (WEIGHED | {"z": [1, 0]}, 1, 2, ["grid.z"]),
        (WEIGHED | {"every": 0.015}, 1, 2, ["grid.every"]),
        (WEIGHED | {"x": [0, 1, 40_000], "y": [0, 1, 40_000]}, 1, 2, ["too large"]),
        (PLAIN, 1, 2, ["--grid smoke", "residence"]),
    ],
)
def test_mistakes(tmp_path, grid, scale, code, words):
    job = smoke_job(tmp_path, [grid], parameters={"scale": scale})
    message = tidewright("reference", job, "--grid", "smoke", "-o", tmp_path / "a.nc", expect=code).stderr
    assert all(word in message for word in words), message
    assert not list(tmp_path.glob("a.nc*"))


@pytest.fixture(scope="module")
def backward(tmp_path_factory):
    folder = tmp_path_factory.mktemp("backward")
    model.write_cf(folder / "winds.nc", names=("u", "v", "w", "t", "ps"))
    area = {"x": [362, 378, 8], "y": [42, 52, 5], "every": "2h"}
    return model.write_job(
        folder,
        field={"files": ["winds.nc"], "temperature": "t"},
        time={"start": "2020-01-01T06:00:00Z", "end": "2020-01-01T00:00:00Z", "record_every": "10min"},
        particles={"file": None, "count": 300, "region": [[6, 16], [44, 50], [50e3, 70e3]]},
        grid=[area | {"name": "high", "z": [40e3, 60e3, 70e3]}, area | {"name": "low", "z": [0, 3e3, 5e3], "vertical": "height"}],
    )


def test_what_is_derived(backward):
    steps = steps_of(backward)
    places = list(zip(steps[["lon", "lat", "z"]].values, steps.time - model.START, strict=True))
    density = np.array([at[2] / (GAS * model.sample("t", at, t)) for at, t in places])
    height = np.array([model.height(at, t) for at, t in places])
    high, low = grid_of(backward, "high"), grid_of(backward, "low")
    area = model.RADIUS**2 * np.radians(2) * np.diff(np.sin(np.radians(high.y_bounds)))

    def summed(grid, weights, z):
        return binned(grid, 600 * weights, time=steps.middle, z=z, y=steps.lat, x=steps.lon + 360)

    def derived(name, quantity):
        return grid_of(backward, name, "--as", quantity)[quantity.replace("-", "_")][0]

    air = np.diff(high.z_bounds)[..., None] / GRAVITY
    assert (high.high[0] == summed(high, 1, steps.z)).all()
    np.testing.assert_allclose(derived("high", "mixing-ratio"), summed(high, 1, steps.z) / (7200 * area * air))
    np.testing.assert_allclose(derived("high", "concentration"), summed(high, density, steps.z) / (7200 * area * air), rtol=1e-5)
    depth = np.diff(low.z_bounds)[..., None]
    assert (low.low[0] == summed(low, 1, height)).all()
    assert low.low.sum() > 0.3 * 600 * len(steps)
    np.testing.assert_allclose(derived("low", "concentration"), summed(low, 1, height) / (7200 * area * depth))
    footprint = summed(low, 0.0289644 / density, height) / (300 * depth)
    np.testing.assert_allclose(derived("low", "footprint"), footprint, rtol=1e-5)
    assert derived("low", "concentration").units == "m-3"


FACTOR = {"weight_is": "factor"}
STILL_AIRS_FOOTPRINT = 3600 * 0.0289644 * GRAVITY / 10e3
TWO_RELEASES = [{"name": name, "place": [3, 42, 50e3], "mass": mass, "count": 2} for name, mass in (("a", 5.0), ("b", 0.3))]


@pytest.mark.parametrize(
    ("weight", "default", "seeding", "given", "is_sound"),
    [
        ("mass", 5.0, "pass", None, False),
        ("mass", 1.0, "p.mass = 1.0 + (p.id == 2)", None, False),
        ("tracer", 1.0, "pass", [1, 1, 5], False),
        ("tracer", 1.0, "pass", [1, 0, 1], False),
        ("mass", 1.0, "p.mass *= 1000", TWO_RELEASES, False),
        ("mass", 1.0, "pass", None, True),
        ("mass", 5.0, "pass", TWO_RELEASES, True),
        ("tracer", 5.0, "pass", [1, 1, 1], True),
        ("switch", 0.0, "pass", None, True),
    ],
)
def test_a_footprint_needs_the_weight_that_it_divides_by(tmp_path, cluster, weight, default, seeding, given, is_sound):
    model.write_cf(tmp_path / "winds.nc", values={name: 0 * model.VALUES[name] for name in "uvw"})
    (tmp_path / "own.py").write_text(
        f"import tidewright as tw\n@tw.physics({weight}={default})\ndef step(p, field, dt):\n"
        f"    p.{weight} += p.{weight} == 0\n@step.seed\ndef _(p, field):\n    {seeding}\n"
    )
    grid = {"name": "near", "x": [2, 4, 1], "y": [41, 43, 1], "z": [45e3, 55e3], "weight": weight}
    if given is not TWO_RELEASES:
        grid["weight_is"] = "factor" if weight == "switch" else "amount"
    placed = {"particles": {"file": None}, "release": given} if given is TWO_RELEASES else {}
    time = {"start": "2020-01-01T01:00:00Z", "end": "2020-01-01T00:00:00Z"}
    job = model.write_job(tmp_path, [(3, 42, 50e3)] * 3, time=time, physics={"source": "own.py"}, grid=[grid], **placed)
    if given and not placed:
        (tmp_path / "seeds.csv").write_text("x,y,z,tracer\n" + "".join(f"3,42,50000,{each}\n" for each in given))
    for command in (["reference", job], ["export", cluster.trace(job)]):
        run, out = tidewright if command[0] == "reference" else cluster, tmp_path / f"{command[0]}.nc"
        said = run(*command, "--grid=near", "--as=footprint", "-o", out, expect=0 if is_sound else 2).stderr
        if is_sound:
            assert xr.load_dataset(out).footprint.sum() == pytest.approx(STILL_AIRS_FOOTPRINT)
        else:
            assert f'"{weight}" to start at' in said and not out.exists()


def test_the_footprints_of_a_fading_tracer_add_up_over_two_jobs():
    @tw.physics(left=1.0)
    def fade(p, field, dt):
        p.left *= 0.9

    def footprint(declared=FACTOR, **how):
        grid = {"x": [0, 10, 1], "y": [0, 10, 1], "z": [400, 600], "quantity": "footprint", "weight": "left"} | declared
        return float(tw.trace(fade, globe(), grid=grid, step="10min", **how, **QUIET).footprint.sum())

    receptor = {"start": "2020-01-02", "lon": [3, 4], "lat": 4, "z": 500}
    earlier = tw.trace(fade, globe(), runtime="-2h", step="10min", **receptor, **QUIET)
    rest = {"start": "2020-01-01T22:00", "runtime": "-2h"}
    halves = footprint(runtime="-2h", **receptor) + footprint(continue_from=earlier, **rest)
    assert halves == pytest.approx(footprint(runtime="-4h", **receptor))
    with pytest.raises(tw.BadInput, match='weight_is = "factor"'):
        footprint({}, continue_from=earlier.assign(left=5 * earlier.left), **rest)
    with pytest.raises(tw.BadInput, match="cannot know what an earlier job released"):
        footprint({"weight_is": "amount"}, continue_from=earlier.assign(left=5 * earlier.left), **rest)


def switched_job(folder, name, recorded, **more):
    """Of releases whose weight is 0 in the first record. The grid is the file's last table."""
    model.write_cf(folder / "winds.nc", values={name: 0 * model.VALUES[name] for name in "uvw"})
    (folder / "own.py").write_text(
        "import tidewright as tw\n@tw.physics(mass=1.0, on=0.0)\ndef step(p, field, dt):\n    p.on = 1.0\n"
        f"@step.record\ndef _(p, field):\n    return {{'{name}': {recorded}}}\n"
    )
    time = {"start": "2020-01-01T01:00:00Z", "end": "2020-01-01T00:00:00Z"}
    job = model.write_job(folder, time=time, physics={"source": "own.py"}, particles={"file": None}, release=TWO_RELEASES)
    grid = {"name": "near", "x": [2, 4, 1], "y": [41, 43, 1], "z": [45e3, 55e3], "weight": name} | more
    job.write_text(job.read_text() + "[[grid]]\n" + tomli_w.dumps(grid))
    return job


def footprint_of(job, *flags):
    """Over that of a weight of 1; or the refusal."""
    out = job.with_name("out.nc")
    out.unlink(missing_ok=True)  # the pattern of the wind files would match it
    run = tidewright("reference", job, "--grid=near", "--as=footprint", "-o", out, *flags, expect=None)
    assert run.returncode in (0, 2), run.stderr
    return run.stderr if run.returncode else float(xr.load_dataset(out).footprint.sum()) / STILL_AIRS_FOOTPRINT


def test_a_releases_mass_may_be_switched_on_later_but_not_scaled_up(tmp_path):
    assert footprint_of(switched_job(tmp_path, "mass", "p.mass * p.on")) == pytest.approx(1)
    assert '"mass" to start at' in footprint_of(switched_job(tmp_path, "mass", "1000 * p.mass * p.on"))


@pytest.mark.parametrize(
    ("recorded", "kind", "expected"), [("p.mass * p.on", "amount", 1), ("5 * p.on", "factor", 5), ("0.993", "factor", 0.993)]
)
def test_a_footprint_is_not_off_by_an_amount_that_starts_at_0(tmp_path, recorded, kind, expected):
    job = switched_job(tmp_path, "kg", recorded)
    (line,) = [line for line in footprint_of(job).splitlines() if f'"{kind}"' in line]
    job.write_text(job.read_text() + line)
    assert footprint_of(job) == pytest.approx(expected)


def test_a_job_that_is_traced_already_is_told_what_its_weight_is(tmp_path, cluster):
    job = tw.Cluster(cluster.file).job(cluster.trace(switched_job(tmp_path, "kg", "p.mass * p.on")))
    assert job.grid("near").near.sum() == pytest.approx(5.3 * 3600)
    with pytest.raises(tw.BadInput, match="--weight-is"):
        job.grid("near", "footprint")
    assert job.grid("near", "footprint", weight_is="amount").footprint.sum() == pytest.approx(STILL_AIRS_FOOTPRINT)


@pytest.mark.parametrize(
    ("name", "recorded", "kind", "words"),
    [
        ("left", "(p.mass * p.on, 'kg')", "factor", "is in kg, so it is no factor"),
        ("mass", "p.mass * p.on", "factor", "is the releases' mass, so it is no factor"),
        ("left", "(p.mass * p.on / 1000, 't')", "amount", "is in t, but a release's mass in kg"),
        ("left", "p.on", "amount", '"left" to start at'),
        ("left", "p.on", "switch", 'must be "factor" or "amount"'),
    ],
)
def test_a_weight_that_is_not_what_it_is_said_to_be(tmp_path, name, recorded, kind, words):
    assert words in footprint_of(switched_job(tmp_path, name, recorded, weight_is=kind))


def test_the_atmospheres_mass_needs_no_declaring(tmp_path):
    job = switched_job(tmp_path, "mass", "p.mass")
    table = tomllib.loads(job.read_text())
    still = {"name": "atmosphere", "parameters": {"horizontal_diffusivity": 0, "vertical_diffusivity": 0}}
    job = model.write_job(tmp_path, [(3, 42, 50e3)] * 3, time=table["time"], physics=still, grid=table["grid"])
    assert footprint_of(job) == pytest.approx(1)


@pytest.mark.parametrize(("vertical", "edges"), [("z", [45e3, 55e3]), ("height", [4e3, 7e3])])
def test_a_mixing_ratio_in_ppm(tmp_path, vertical, edges):
    """A million tonnes of CO2 rest at 500 hPa, in air of 250 K."""
    calm = {name: 0 * model.VALUES[name] for name in "uvwt"}
    model.write_cf(tmp_path / "winds.nc", names=list(model.VALUES), values=calm | {"t": calm["t"] + 250})
    job = model.write_job(
        tmp_path,
        field={"temperature": "t"},
        particles={"file": None},
        release=[{"name": "puff", "place": [3, 42, 50e3], "mass": 1e9, "count": 4}],
        physics={"name": "atmosphere", "parameters": {"horizontal_diffusivity": 0, "vertical_diffusivity": 0}},
        grid=[{"name": "co2", "x": [2, 4, 1], "y": [41, 43, 1], "z": edges, "vertical": vertical, "weight": "mass", "every": "4h"}],
    )
    area = model.RADIUS**2 * np.radians(2) * (np.sin(np.radians(43)) - np.sin(np.radians(41)))
    air_kg = area * (10e3 / GRAVITY if vertical == "z" else 3e3 * 50e3 / (GAS * 250))
    ratio = grid_of(job, "co2", "--as=mixing-ratio", "--molar-mass=44.01").mixing_ratio
    assert ratio.units == "ppm"
    assert ratio.values.ravel() == pytest.approx([1e6 * (1e9 / 44.01) / (air_kg / 28.9644)] * 2, rel=1e-5)


def test_cdo_and_plot_take_it(backward, tmp_path):
    out = tmp_path / "grid.nc"
    tidewright("reference", backward, "--grid", "high", "-o", out)
    command = ["cdo", "-s", "outputf,%.0f", "-timsum", "-vertsum,weights=FALSE", "-fldsum", "-selname,high_mean", out]
    assert float(subprocess.run(command, capture_output=True, text=True, check=True).stdout) == xr.open_dataset(out).high.sum()
    assert tidewright("plot", out, "-o", tmp_path / "map.png", "--layer", "1").stderr == ""
    assert (np.ptp(matplotlib.image.imread(tmp_path / "map.png")[..., :3], axis=-1) > 0.1).mean() > 0.1
    assert "0 to 1" in tidewright("plot", out, "-o", tmp_path / "map.png", "--layer", "2", expect=2).stderr
