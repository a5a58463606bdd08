"""Air that is well mixed stays so: on the sphere, over mountains, and under the top level."""

import netCDF4
import numpy as np
import pytest
import xarray as xr
from harness import tidewright
from model_levels import RADIUS, write_job

OFF = {"horizontal_diffusivity": 0, "vertical_diffusivity": 0}
LON, LAT = np.arange(0.0, 360, 5), np.arange(-90.0, 91, 5)


def write_calm(folder, levels=(100, 500, 1000), units="hPa", ground=1e5, sigma=False, blh="m", x=None):
    """On the globe; or on a plane whose axes are in `x`."""
    axes = {"time": ([0, 24_000], "hours since 2020-01-01"), "lev": (levels, units)}
    axes |= {"y": (LAT, x), "x": (LON, x)} if x else {"lat": (LAT, "degrees_north"), "lon": (LON, "degrees_east")}
    surface = [name for name in axes if name != "lev"]
    variables = {"u": (axes, 0, "m/s"), "v": (axes, 0, "m/s"), "ps": (surface, ground, "Pa")}
    variables |= {"cape": (surface, 1000, "J/kg"), "blh": (surface, 1.5, blh)}
    with netCDF4.Dataset(folder / "calm.nc", "w") as file:
        for name, (points, _) in axes.items():
            file.createDimension(name, len(points))
        for name, (along, values, unit) in ({name: ([name], *axis) for name, axis in axes.items()} | variables).items():
            file.createVariable(name, "f8", list(along))[:] = values
            file[name].units = unit
        if sigma:
            file["lev"].setncatts({"standard_name": "atmosphere_sigma_coordinate", "formula_terms": "sigma: lev ps: ps"})


def calm_job(folder, physics, particles, steps=1, field=None, backward=False):
    time = {"start": "2020-06-01T00:00:00Z", "end": None, "runtime": f"{'-' * backward}{steps}d", "step": "1d"}
    field = {"files": ["calm.nc"], "wind": ["u", "v"], "top_and_bottom": "reflect"} | (field or {})
    return write_job(folder, field=field, time=time, particles={"file": None} | particles, physics=physics)


def traced(folder, parameters, particles, steps, field=None, backward=False, physics=None):
    physics = physics or {"name": "atmosphere", "parameters": OFF | parameters}
    job = calm_job(folder, physics, particles, steps, field, backward)
    tidewright("reference", job, "--fast", "--threads", 2, "-o", folder / "out.nc")
    run = xr.load_dataset(folder / "out.nc")
    assert (run.status == 1).all()
    return run.isel(obs=0), run.isel(obs=-1)


def assert_even(values, low, high, bins):
    counts = np.histogram(values, bins, (low, high))[0]
    assert np.abs(counts - len(values) / bins).max() < 4.5 * np.sqrt(len(values) / bins), counts


@pytest.mark.parametrize("backward", [False, True])
def test_on_the_sphere(tmp_path, backward):
    write_calm(tmp_path)
    everywhere = {"count": 40_000, "uniform": "area"}
    _, last = traced(tmp_path, {"horizontal_diffusivity": 5e6}, everywhere, 40, backward=backward)
    assert_even(np.sin(np.radians(last.lat)), -1, 1, 40)


WALKS = {
    "walk.py": """import tidewright as tw
@tw.physics()
def walk(p, field, dt):
    p.move(9e5 * p.normal(), 9e5 * p.normal())
""",
    "walk.cpp": """#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Walk {
  void step(tw::Particle<>& p, const tw::Field& field, double, tw::Random& random) const {
    for (int i = 0; i < 400; ++i) {  // short ones, each along an axis
      tw::Vec jump{};
      jump[random.uniform() < 0.5] = random.uniform() < 0.5 ? 3e4 : -3e4;
      p.position = field.moved(p.position, jump);
    }
  }
};
TIDEWRIGHT_PHYSICS(Walk)
""",
}


@pytest.mark.parametrize("source", WALKS)
def test_a_users_own_walk_on_the_sphere(tmp_path, source):
    write_calm(tmp_path)
    (tmp_path / source).write_text(WALKS[source])
    _, last = traced(tmp_path, {}, {"count": 10_000, "uniform": "area"}, 20, physics={"source": source})
    assert_even(np.sin(np.radians(last.lat)), -1, 1, 40)


@pytest.mark.parametrize(("latitude", "diffusivity", "steps"), [(81, 20, 400), (-75, 5e4, 10), (90, 5e4, 10)])
def test_a_puff_does_not_drift(tmp_path, latitude, diffusivity, steps):
    """The mean of a random walk on a sphere stays on the line from the centre through its start."""
    write_calm(tmp_path)
    puff = {"count": 30_000, "region": [[0, 0], [latitude, latitude], [500, 500]]}
    _, last = traced(tmp_path, {"horizontal_diffusivity": diffusivity}, puff, steps)
    lon, lat, start = np.radians(last.lon.values), np.radians(last.lat.values), np.radians(latitude)
    north = RADIUS * (np.sin(lat) * np.cos(start) - np.cos(lat) * np.cos(lon) * np.sin(start))
    assert north.var() == pytest.approx(2 * diffusivity * steps * 86400, rel=0.04)
    assert abs(north.mean()) < 4 * north.std() / np.sqrt(len(north))


@pytest.mark.parametrize("seed", [0, 1])
@pytest.mark.parametrize("sigma", [False, True])
def test_over_random_mountains(tmp_path, sigma, seed):
    ground = np.random.default_rng(seed).uniform(60e3, 100e3, (len(LAT), len(LON)))
    write_calm(tmp_path, *(([0.5, 0.7, 0.99], "1") if sigma else ([30e3, 50e3, 100e3], "Pa")), ground, sigma)
    parameters = {"horizontal_diffusivity": 2e5, "vertical_diffusivity": 0.5 * seed}
    field = {"surface_pressure": "ps", "top_and_bottom": ["hold", "reflect"][seed]}
    first, last = traced(tmp_path, parameters, {"count": 40_000, "uniform": "air mass", "seed": seed}, 20, field)
    assert np.abs(last.lat - first.lat).mean() > 3
    grounds = xr.DataArray(np.c_[ground, ground[:, 0]], {"lat": LAT, "lon": [*LON, 360]})

    def counts(at):
        under = grounds.interp(lat=at.lat, lon=at.lon % 360).values
        return np.histogram2d(under, at.z.values / under, [[0, 75e3, 85e3, 101e3], [0, 0.52, 0.7, 0.9, 0.98, 1.01]])[0]

    before, after = counts(first), counts(last)
    assert (np.abs(after - before) < 4.5 * np.sqrt(after + before)).all(), after / before


@pytest.mark.parametrize("rule", ["hold", "reflect"])
@pytest.mark.parametrize(
    "parameters", [{"cape": "cape"}, {"boundary_layer_height": 6000}, {"vertical_diffusivity": 3}, {"cape": "cape", "vertical_diffusivity": 30}]
)
def test_under_a_low_top_level(tmp_path, parameters, rule):
    write_calm(tmp_path, [600, 800, 1000])
    field = {"surface_pressure": "ps", "top_and_bottom": rule}
    _, last = traced(tmp_path, parameters, {"count": 20_000, "uniform": "air mass"}, 5, field)
    assert_even(last.z, 600, 1000, 16)


def add_temperature(folder, kelvins):
    with netCDF4.Dataset(folder / "calm.nc", "a") as file:
        file.createVariable("t", "f8", file["u"].dimensions)[:] = np.reshape(kelvins, (-1, 1, 1))
        file["t"].units = "K"


@pytest.mark.parametrize(("jump", "steps"), [(250, 100), (1300, 10), (4000, 2), (1e6, 1)])
@pytest.mark.parametrize("ground", [False, True])
def test_long_vertical_jumps(tmp_path, ground, jump, steps):
    write_calm(tmp_path, [1, 100, 500, 900, 1000])
    add_temperature(tmp_path, [260, 200, 250, 290, 270])
    field = {"surface_pressure": "ps", "top_and_bottom": "hold"} if ground else {"temperature": "t"}
    parameters = {"vertical_diffusivity": jump**2 / (2 * 86400)}
    _, last = traced(tmp_path, parameters, {"count": 40_000, "uniform": "air mass"}, steps, field, backward=ground)
    assert_even(last.z, 1, 1000, 10)
    assert_even(last.z, 1, 1000, 100)


@pytest.mark.parametrize("jump", [150, 3000])
def test_a_long_vertical_jump_has_the_spread_and_the_drift_of_many_short_ones(tmp_path, jump):
    """In air of one temperature, heights are normal, and sink by K t / H."""
    write_calm(tmp_path, [0.01, 1, 1000])
    add_temperature(tmp_path, 250)
    puff = {"count": 40_000, "region": [[0, 0], [0, 0], [20, 20]]}
    _, last = traced(tmp_path, {"vertical_diffusivity": jump**2 / (2 * 86400)}, puff, 1, {"temperature": "t"})
    scale = 287.05287 * 250 / 9.80665
    heights = scale * np.log(20 / last.z.values)
    assert heights.std() == pytest.approx(jump, rel=0.015)
    assert heights.mean() == pytest.approx(-(jump**2) / (2 * scale), abs=4 * jump / 200)


def test_a_long_vertical_jump_may_leave_at_the_top_but_not_through_the_ground(tmp_path):
    write_calm(tmp_path, [600, 800, 1000])
    physics = {"name": "atmosphere", "parameters": OFF | {"vertical_diffusivity": 10}}
    field = {"surface_pressure": "ps", "top_and_bottom": "leave"}
    tidewright("reference", calm_job(tmp_path, physics, {"count": 2000}, field=field), "-o", tmp_path / "out.nc")
    last = xr.load_dataset(tmp_path / "out.nc").isel(obs=-1)
    assert 0.1 < (last.status == 3).mean() < 0.4
    assert ((last.status == 3) == (last.z < 600)).all() and (last.z <= 1000).all()


def test_between_levels_in_metres(tmp_path):
    write_calm(tmp_path, [0, 500, 1000], "m")
    _, last = traced(tmp_path, {"vertical_diffusivity": 0.2}, {"count": 20_000}, 5, {"top_and_bottom": "hold"})
    assert_even(last.z, 0, 1000, 16)


PARTS = {
    "up": ("tw.atmosphere.diffusion(p, field, dt, 0.0, 1.0)", "tw::Diffusion(0, 1)"),
    "across": ("tw.atmosphere.diffusion(p, field, dt, 1e-6, 0.0)", "tw::Diffusion(1e-6, 0)"),
    "layer": ('tw.atmosphere.boundary_layer(p, field, dt, "blh")', "tw::BoundaryLayer(given)"),
}


@pytest.mark.parametrize("suffix", ["py", "cpp"])
@pytest.mark.parametrize("part", PARTS)
def test_a_users_physics_cannot_take_kilometres_for_metres(tmp_path, part, suffix):
    python, cpp = PARTS[part]
    (tmp_path / "mine.py").write_text(f"import tidewright as tw\n@tw.physics()\ndef mix(p, field, dt):\n    {python}\n")
    (tmp_path / "mine.cpp").write_text(
        f"""#include <tidewright/atmosphere.hpp>
        namespace tw = tidewright;
        struct Mine {{
          {cpp.partition("(")[0]} part;
          explicit Mine(const tw::Parameters& given) : part({cpp}) {{}}
          void step(tw::Particle<>& p, const tw::Field& f, double dt, tw::Random& r) const {{
            part.apply(p.position, p.time + dt, f, dt, r);
          }}
        }};
        TIDEWRIGHT_PHYSICS(Mine)"""
    )
    physics = {"source": f"mine.{suffix}"} | ({"parameters": {"boundary_layer": "blh"}} if suffix == "cpp" else {})
    field = {"surface_pressure": "ps", "scalars": ["blh"]} if part == "layer" else {}
    for needed, other in (("m", "km"), ("km", "m")):
        shapes = {"up": {"units": needed, "x": other}, "across": {"units": other, "x": needed}, "layer": {"blh": needed}}
        write_calm(tmp_path, **shapes[part])
        done = tidewright("reference", calm_job(tmp_path, physics, {"count": 3}, field=field), expect=None)
        assert (done.returncode == 0) if needed == "m" else (done.returncode in (1, 2) and "in km" in done.stderr), done.stderr


ABOVE_GROUND = ["m AGL", "metres above ground level", "m (AGL)", "m a.g.l", "m_agl", "m above surface", "mAGL", "[m]"]
OTHER_UNITS = ["km agl", "m asl", "m (a.m.s.l.)", "m above sea level", "m s-1", "ft_agl", "meters per second", "m of water equivalent"]


@pytest.mark.parametrize(("units", "code"), [(units, 0) for units in ABOVE_GROUND] + [(units, 1) for units in OTHER_UNITS])
def test_metres_may_say_that_they_are_above_the_ground(tmp_path, units, code):
    write_calm(tmp_path, blh=units)
    (tmp_path / "mine.py").write_text(f"import tidewright as tw\n@tw.physics()\ndef mix(p, field, dt):\n    {PARTS['layer'][0]}\n")
    job = calm_job(tmp_path, {"source": "mine.py"}, {"count": 3}, field={"surface_pressure": "ps", "scalars": ["blh"]})
    tidewright("reference", job, expect=code)


def test_levels_in_metres_may_count_from_anywhere(tmp_path):
    write_calm(tmp_path, units="m asl")
    (tmp_path / "mine.py").write_text(f"import tidewright as tw\n@tw.physics()\ndef mix(p, field, dt):\n    {PARTS['up'][0]}\n")
    tidewright("reference", calm_job(tmp_path, {"source": "mine.py"}, {"count": 3}))
