"""A small global wind file, and a job on it whose trajectories end in every way."""

import numpy as np
import tomli_w
import xarray as xr

TRACER = """
#include <cstdint>
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Tracer {
  struct State { std::int64_t steps; };
  explicit Tracer(const tw::Parameters&) {}
  void seed(tw::Particle<State>& p, tw::Random&) const {
    if (p.id % 4 == 1) p.time += 4.5 * 3600;
  }
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {
    tw::rk4(p, field, dt);
    if (++p.state.steps == 21 && p.id % 4 == 2) p.stop();
  }
  void record(const tw::Particle<State>& p, const tw::Field& field, tw::Recorder& out) const {
    out.position(p);
    out("temperature", float(field.scalar("temperature", p.position, p.time)));
    out("steps", p.state.steps);
  }
};
TIDEWRIGHT_PHYSICS(Tracer)
"""


def write_winds(path, calendar="standard"):
    """Four days from 2020-01-01 of wavy westerlies, on a 3 degree grid."""
    hours, level = np.arange(0.0, 97, 12), np.array([1000.0, 850, 500, 200])
    lat, lon = np.arange(-90.0, 91, 3), np.arange(0.0, 360, 3)
    t, p, y, x = np.meshgrid(hours, level, np.radians(lat), np.radians(lon), indexing="ij")
    wave = 4 * x - t / 20
    dimensions = ("time", "level", "lat", "lon")
    values = {
        "u": (np.cos(y) * (45 - p / 30), "m s-1"),
        "v": (12 * np.cos(y) * np.sin(wave), "m s-1"),
        "w": (0.1 * np.cos(y) * np.cos(wave), "Pa s-1"),
        "temperature": (220 + 0.07 * p * np.cos(y), "K"),
    }
    xr.Dataset(
        {name: (dimensions, data.astype("f4"), {"units": units}) for name, (data, units) in values.items()},
        coords={
            "time": ("time", hours, {"units": "hours since 2020-01-01", "calendar": calendar}),
            "level": ("level", level, {"units": "hPa", "positive": "down"}),
            "lat": ("lat", lat, {"units": "degrees_north"}),
            "lon": ("lon", lon, {"units": "degrees_east"}),
        },
    ).to_netcdf(path)


def write_sphere_job(folder, calendar="standard"):
    """Two members of 200 particles. A quarter are released late, and a quarter stop early."""
    write_winds(folder / "winds.nc", calendar)
    (folder / "tracer.cpp").write_text(TRACER)
    job = {
        "name": "westerlies",
        "field": {"source": "netcdf", "files": ["winds.nc"] * 2, "wind": ["u", "v", "w"], "scalars": ["temperature"]},
        "particles": {"count": 200, "seed": 3, "region": [[-180, 180], [20, 70], [300, 900]]},
        "physics": {"source": "tracer.cpp"},
    }
    time = '[time]\nstart = 2020-01-01T00:00:00Z\nend = 2020-01-04T00:00:00Z\nstep = "30min"\nrecord_every = "3h"\n'
    (folder / "sphere.toml").write_text(tomli_w.dumps(job) + time)
    return folder / "sphere.toml"
