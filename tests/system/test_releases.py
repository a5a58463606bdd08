"""Where particles start: releases, heights above the ground, and another job's last records."""

import model_levels as model
import numpy as np
import pytest
from harness import Reference, tidewright
from model_levels import START, records, write_job

NO_FILE = {"file": None}
STILL = {"name": "atmosphere", "parameters": {"horizontal_diffusivity": 0, "vertical_diffusivity": 0}}
SOURCES = [
    {"name": "stack", "place": [10, 47], "height": 150, "rate": 5.0},
    {"name": "town", "region": [[3, 5], [44, 46]], "height": [0, 800], "mass": 54e3, "period": "2020-01-01T01:00:00Z"},
    {"name": "aloft", "place": [3, 50, 30e3], "mass": 7.0, "count": 2},
]


@pytest.fixture
def folder(tmp_path):
    model.write_cf(tmp_path / "a.nc", names=("u", "v", "w", "t", "ps"))
    return tmp_path


def starts(job, *arguments):
    return records(job, "--fast", *arguments).groupby("trajectory").first()


def grounds(table):
    return np.array([model.column("ps", x, y, t - START) for x, y, t in table[["lon", "lat", "time"]].values])


def test_sources_have_their_places_periods_and_masses(folder, cluster):
    job = write_job(folder, field={"temperature": "t"}, particles=NO_FILE | {"count": 302}, release=SOURCES, physics=STILL)
    first = starts(job)
    stack, town, aloft = (first[first.source == source] for source in range(3))
    assert (len(stack), len(town), len(aloft)) == (200, 100, 2)
    assert first.groupby("source").mass.sum().values == pytest.approx([5 * 21600, 54e3, 7])
    assert (stack.time - START).values == pytest.approx(108 * (np.arange(200) + 0.5), abs=300)
    assert (stack.time - START).mean() == 10800
    assert (town.time == START + 3600).all()
    assert stack.height.values == pytest.approx(150, abs=1e-6)
    assert 0 <= town.height.min() < 50 and 750 < town.height.max() < 800
    heights = [model.height(at[:3], at[3] - START) for at in first[["lon", "lat", "z", "time"]].values]
    assert first.height.values == pytest.approx(heights, abs=0.01)
    assert cluster.status(cluster.trace(job))["digest"] == Reference(job).digest


def test_without_a_temperature_the_air_is_standard(folder):
    first = starts(write_job(folder, particles=NO_FILE | {"count": 20, "height": 1000}))

    def altitude(pressure):
        return 44330.77 * (1 - (pressure / 101325) ** 0.190263)

    assert (altitude(first.z) - altitude(grounds(first))).values == pytest.approx(1000, abs=0.02)


@pytest.mark.parametrize("uniform", ["coordinates", "area", "air mass"])
def test_a_region_is_filled_evenly_above_the_ground(folder, uniform):
    particles = NO_FILE | {"count": 40_000, "uniform": uniform, "region": [[5, 15], [40, 55], [65e3, 110e3]]}
    first = starts(write_job(folder, particles=particles, time={"end": "2020-01-01T00:10:00Z"}))
    lon, lat = np.meshgrid(np.arange(5.125, 15, 0.25), np.arange(40.125, 55, 0.25), indexing="ij")
    air = np.vectorize(lambda x, y: model.column("ps", x, y, 0) - 65e3)(lon, lat)
    weights = {"coordinates": np.ones_like(lat), "area": np.cos(np.radians(lat)), "air mass": np.cos(np.radians(lat)) * air}
    expected = weights[uniform].reshape(2, 20, 3, 20).sum(axis=(1, 3)) * 40_000 / weights[uniform].sum()
    counts = np.histogram2d(first.lon, first.lat, [[5, 10, 15], [40, 45, 50, 55]])[0]
    assert np.abs(counts - expected).max() < 300
    depth = ((first.z[:4000] - 65e3) / (grounds(first[:4000]) - 65e3)).values
    assert depth.max() <= 1 + 1e-6
    assert np.abs(np.histogram(depth, 4, (0, 1))[0] - 1000).max() < 110


def test_seeds_under_the_ground(folder):
    ground = model.column("ps", 10, 47, 0)
    seeds = [(3, 50, 100e3), (10, 47, ground), (10, 47, ground + 1)]
    message = tidewright("reference", write_job(folder, seeds), expect=2).stderr
    assert "seeds.csv, line 4" in message and "under the ground" in message
    assert len(starts(write_job(folder, seeds, particles={"outside": "drop"}))) == 2
    buried = write_job(folder, particles=NO_FILE, release=[{"name": "mine", "place": [10, 47, 90e3], "count": 5}])
    assert "under the ground" in tidewright("reference", buried, expect=2).stderr


TOWER = """
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Tower {
  struct State { double u; };
  void seed(tw::Particle<State>& p, const tw::Field& field, tw::Random& random, const tw::Parameters& start) const {
    p.position[0] += random.uniform();
    p.time += 600 * (p.id % 30);
    p.position[2] = field.z_at_height(p.position, p.time, p.id == start.number("sunk", -1) ? -5 : 10);
    p.state.u = field.wind(p.position, p.time)[0];
  }
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const { tw::rk4(p, field, dt); }
  void record(const tw::Particle<State>& p, const tw::Field& field, tw::Recorder& out) const {
    out.position(p);
    out("u", p.state.u);
    out("depth", field.surface_pressure(p.position, p.time) - p.position[2]);
  }
};
TIDEWRIGHT_PHYSICS(Tower)
"""


def test_seed_reads_the_field(folder, cluster):
    (folder / "tower.cpp").write_text(TOWER)
    sections = {"physics": {"source": "tower.cpp"}, "tuning": {"brick": [4, 4, 4]}}
    job = write_job(folder, particles=NO_FILE | {"count": 200, "region": [[1, 18], [41, 54], [50e3, 50e3]]}, **sections)
    first = starts(job)
    assert first.depth.between(85, 125).all()
    winds = [model.sample("u", at[:3], at[3] - START) for at in first[["lon", "lat", "z", "time"]].values]
    assert first.u.values == pytest.approx(winds, abs=1e-4)
    assert cluster.status(cluster.trace(job))["digest"] == Reference(job).digest

    job = write_job(folder, particles={"values": ["sunk"]}, **sections)
    (folder / "seeds.csv").write_text("x,y,z,sunk\n" + "5,45,50000,4\n" * 5)
    message = tidewright("reference", job, expect=1).stderr
    assert "particle 4" in message and "under the ground" in message


@pytest.mark.parametrize("out", ["first.nc", "first.zarr"])
def test_a_job_goes_on_from_another(folder, cluster, out):
    model.write_cf(folder / "b.nc", values={"u": 2 * model.VALUES["u"]})
    physics = STILL | {"parameters": STILL["parameters"] | {"half_life_days": 0.1}}
    sources = [{"name": "all", "region": [[1, 19], [41, 54]], "height": [0, 5000], "mass": 90.0, "count": 300}]
    common = {"field": {"files": ["a.nc", "b.nc"]}, "physics": physics}
    middle = "2020-01-01T03:00:00Z"
    whole = records(write_job(folder, particles=NO_FILE, release=sources, **common)).groupby("trajectory").last()
    tidewright("reference", folder / "job.toml", "--set", f"time.end={middle}", "-o", folder / out)
    job = write_job(folder, particles=NO_FILE | {"from": out}, **common)
    assert middle in tidewright("reference", job, expect=2).stderr

    more = [{"name": "late", "place": [5, 45], "height": 10, "count": 7}]
    job = write_job(folder, particles=NO_FILE | {"from": out}, time={"start": middle}, release=more, **common)
    second = records(job).groupby("trajectory").last()
    old = second[second.index % 307 < 300].reset_index(drop=True)
    had_left = whole.time.values < START + 3 * 3600
    assert 10 < had_left.sum() < 300
    columns = ["lon", "lat", "z", "mass"]
    assert (old[columns].values == whole[columns].values).all()
    assert cluster.status(cluster.trace(job))["digest"] == Reference(job).digest


def test_a_job_goes_on_from_one_on_the_cluster(folder, cluster):
    model.write_cf(folder / "b.nc", values={"u": 2 * model.VALUES["u"]})
    sources = [{"name": "all", "region": [[1, 19], [41, 54]], "height": [0, 5000], "mass": 90.0, "count": 300}]
    common = {"field": {"files": ["a.nc", "b.nc"]}, "physics": {"name": "atmosphere", "parameters": {"half_life_days": 0.1}}}
    middle = "2020-01-01T03:00:00Z"
    first = cluster.trace(write_job(folder, particles=NO_FILE, release=sources, time={"end": middle}, **common))
    cluster("export", first, "-o", folder / "first.nc")
    expected = Reference(write_job(folder, particles=NO_FILE | {"from": "first.nc"}, time={"start": middle}, **common)).digest

    job = write_job(folder, particles=NO_FILE | {"from": first}, time={"start": middle}, **common)
    assert expected in cluster("reference", job).stderr
    assert "--cluster" in tidewright("reference", job, expect=2).stderr
    second = cluster.submit(job)
    cluster("delete", first)
    cluster.wait(second)
    assert cluster.status(second)["digest"] == expected
    refusal = cluster("submit", job, expect=2).stderr
    assert "particles.from" in refusal and first in refusal

    endless = cluster.submit(write_job(folder, particles=NO_FILE | {"count": 100_000}, time={"step": "1ms"}, **common))
    cluster("cancel", endless)
    job = write_job(folder, particles=NO_FILE | {"from": endless}, **common)
    assert "cancelled, not done" in cluster("submit", job, expect=2).stderr


def test_a_random_walk_that_goes_on_does_not_repeat_itself(folder):
    model.write_cf(folder / "a.nc", values={name: 0 * model.VALUES[name] for name in "uvw"})
    physics, middle = {"name": "atmosphere"}, "2020-01-01T03:00:00Z"
    sources = [{"name": "point", "place": [10, 47, 50e3], "count": 1000}]
    job = write_job(folder, particles=NO_FILE, release=sources, physics=physics, time={"end": middle})
    tidewright("reference", job, "-o", folder / "first.zarr")
    job = write_job(folder, particles=NO_FILE | {"from": "first.zarr"}, physics=physics, time={"start": middle})
    lat = records(job).groupby("trajectory").lat
    assert abs(np.corrcoef(lat.first(), lat.last() - lat.first())[0, 1]) < 0.12


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ({"place": [30, 47]}, ["release.place", "outside"]),
        ({"mass": 1.0}, ["release.rate", "mass"]),
        ({"period": "2020-01-01T01:00:00Z"}, ["release.period", "rate"]),
        ({"period": ["2020-01-01T01:00:00Z", "2020-01-02T01:00:00Z"]}, ["release.period", "outside"]),
        ({"height": -1}, ["release.height"]),
        ({"count": 11}, ["particles.count", "11"]),
    ],
)
def test_mistakes(folder, change, words):
    job = write_job(folder, particles=NO_FILE | {"count": 10}, release=[SOURCES[0] | change])
    message = tidewright("reference", job, expect=2).stderr
    assert all(word in message for word in words), message
