"""Going on from a job changes nothing but the time, and no start is outside the air."""

import re
import shutil

import model_levels as model
import numpy as np
import pytest
import tidewright as tw
import xarray as xr
from harness import Reference, tidewright
from model_levels import records, write_job

NO_FILE = {"file": None}
STILL = {"name": "atmosphere", "parameters": {"horizontal_diffusivity": 0, "vertical_diffusivity": 0}}
FIELD = {"files": ["a.nc"]}
ALL_CHUNKS = {"zarr_format": 2, "write_empty_chunks": True}


@pytest.fixture
def folder(tmp_path):
    model.write_cf(tmp_path / "a.nc", values={name: 0 * model.VALUES[name] for name in "uvw"})
    return tmp_path


def hour_job(folder, hour, earlier=None, **sections):
    time = {"start": f"2020-01-01T0{hour}:00:00Z", "end": f"2020-01-01T0{hour + 1}:00:00Z"}
    start = {"particles": NO_FILE | {"from": earlier}} if earlier else {}
    return write_job(folder, **{"field": FIELD, "time": time} | start | sections)


def releases(*names):
    return [{"name": name, "place": [3 + ord(name[0]) % 10, 42], "height": 100, "count": 2} for name in names]


def names_by_particle(export):
    run = xr.load_dataset(export)
    return [run.tidewright_releases.split("\n")[int(number)] for number in run.source[:, 0]]


@pytest.mark.parametrize("form", ["nc", "zarr", "job"])
def test_sources_keep_their_names_along_a_chain(folder, cluster, form):
    earlier, expected = None, []
    for hour, names in enumerate([("ruhr", "po"), (), ("fire", "po"), ("ruhr", "étna")]):
        sections = {"particles": NO_FILE | {"from": earlier}, "release": releases(*names), "physics": STILL}
        job, out = hour_job(folder, hour, **sections), folder / f"{hour}.{form.replace('job', 'nc')}"
        if form == "job":
            cluster("export", earlier := cluster.trace(job), "-o", out)
        else:
            tidewright("reference", job, "-o", out)
            earlier = out.name
        expected += [name for name in names for _ in range(2)]
        assert names_by_particle(out) == expected
    assert xr.load_dataset(out).tidewright_releases == "ruhr\npo\nfire\nétna"


def test_a_new_release_does_not_take_a_number_that_had_no_name(folder):
    job = hour_job(folder, 0, physics=STILL)
    (folder / "seeds.csv").write_text("x,y,z,source\n5,45,50000,1\n")
    tidewright("reference", job, "-o", folder / "0.nc")
    tidewright("reference", hour_job(folder, 1, "0.nc", release=releases("new"), physics=STILL), "-o", folder / "1.nc")
    assert names_by_particle(folder / "1.nc") == ["(unnamed 1)", "new", "new"]


@pytest.mark.parametrize("plain", [False, True])
@pytest.mark.parametrize("records_all", [False, True])
def test_pythons_seed_leaves_old_particles_as_they_were(folder, plain, records_all):
    @tw.physics(size=1.0, turns=0, is_big=False, mass=1.0, source=0, spare=0.0)
    def bubble(p, field, dt):
        p.turns += 1
        p.mass *= 0.5

    @bubble.seed
    def _(p, field):
        p.size *= 1 + p.uniform()
        p.is_big = p.uniform() < 0.5
        p.turns, p.mass, p.spare = 0, 1024.0, 7.0
        if p.time > model.START and p.z < 60e3:
            p.stop()

    @bubble.record
    def _(p, field):
        spare = "spare" if records_all else "shown"
        return {"size": p.size, "turns": p.turns, "is_big": p.is_big, "mass": p.mass, "source": p.source, spare: p.spare}

    run = {"step": "30min", "progress": False, "plain": plain}
    seeds = {"lon": np.linspace(2, 8, 12), "lat": 42, "z": 50e3}
    whole = tw.trace(bubble, folder / "a.nc", seeds, runtime="2h", **run).isel(obs=-1)
    first = tw.trace(bubble, folder / "a.nc", seeds, runtime="1h", **run)
    more = {"continue_from": first, "releases": releases("new"), "start": "2020-01-01T01:00"}
    second = tw.trace(bubble, folder / "a.nc", runtime="1h", **more, **run).isel(obs=-1)
    xr.testing.assert_equal(second.isel(trajectory=slice(12)), whole)
    assert (second.mass[12:] == 256).all()


COUNTER = """
#include <tidewright/physics.hpp>
namespace tw = tidewright;
constexpr const char* names[] = {"status", "PM2.5", "PM2_5", "recorded_status", "ensemble_member", "_a", "obs", "δ13C"};
struct Counter {
  struct State { double counts[8]; long long tag; };
  bool takes_tag;
  explicit Counter(const tw::Parameters& given) : takes_tag(given.has("takes_tag")) {}
  void seed(tw::Particle<State>& p, tw::Random&, const tw::Parameters& start) const {
    for (int i = 0; i < 8; ++i) p.state.counts[i] = start.number(names[i], 100 * i);
    p.state.tag = takes_tag ? static_cast<long long>(start.number("tag", 0)) : (1LL << 60) + (p.id == 7);
  }
  void step(tw::Particle<State>& p, const tw::Field&, double, tw::Random&) const {
    for (double& count : p.state.counts) ++count;
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    for (int i = 0; i < 8; ++i) out(names[i], p.state.counts[i]);
    out("tag", p.state.tag);
  }
};
TIDEWRIGHT_PHYSICS(Counter)
"""


@pytest.mark.parametrize("form", ["nc", "zarr", "job"])
def test_every_value_comes_back_exactly_or_is_refused(folder, cluster, form):
    (folder / "counter.cpp").write_text(COUNTER)
    physics = {"source": "counter.cpp"}
    job, earlier = hour_job(folder, 0, physics=physics), f"0.{form}"
    if form == "job":
        earlier = cluster.trace(job)
    else:
        tidewright("reference", job, "-o", folder / earlier)
    job = hour_job(folder, 1, earlier, physics=physics)
    assert records(job, "--cluster", cluster.file).iloc[-1, -9:-1].tolist() == [100 * i + 12 for i in range(8)]
    message = cluster("reference", job, "--set", "physics.parameters.takes_tag=true", expect=2).stderr
    assert "'tag'" in message and "2^53" in message


def test_a_seed_files_whole_numbers_are_exact_or_refused(folder):
    def first_record(tag, expect, column="tag", **sections):
        job = hour_job(folder, 0, **sections)
        (folder / "seeds.csv").write_text(f"x,y,z,{column}\n5,45,5e4,{tag}\n")
        done = tidewright("reference", job, expect=expect)
        return done.stderr if expect else done.stdout.split()[1]

    (folder / "counter.cpp").write_text(COUNTER)
    takes = {"physics": {"source": "counter.cpp", "parameters": {"takes_tag": True}}, "particles": {"values": ["tag"]}}
    assert "2^53" in first_record(2**60 + 1, 2, **takes)
    assert "2^53" in first_record(-(2**53) - 1, 2, **takes)
    assert "2^53" in first_record(2**64 + 1, 2, **takes)
    for amount in (2**70, 602_214_076 * 10**15):
        first_record(amount, 0, physics=STILL, particles={"values": ["mass"]}, column="mass")
    assert first_record(2**60, 0, **takes).endswith(f",{2**60}")
    first_record(2**60 + 1, 0, **takes | {"physics": {"source": "counter.cpp"}})
    for default, tag, expect in ((0, 2**53, 0), (0, 2**53 + 1, 2), (0, 2**60 + 1, 2), (0.0, 2**60 + 1, 0)):
        (folder / "p.py").write_text(f"import tidewright as tw\n@tw.physics(tag={default})\ndef rest(p, field, dt):\n    pass\n")
        first_record(tag, expect, physics={"source": "p.py"})


def test_keywords_come_back_from_a_dataset(folder):
    @tw.physics(θ=0.0, landed=(0.0, "hours since 2001-01-01"))
    def count(p, field, dt):
        p.θ += 1
        p.landed += 1.5 + p.id

    run = {"runtime": "1h", "step": "30min", "progress": False}
    first = tw.trace(count, folder / "a.nc", lon=[3, 4], lat=42, z=50e3, **run)
    second = tw.trace(count, folder / "a.nc", continue_from=first, start="2020-01-01T01:00", **run)
    xr.testing.assert_equal(second.isel(obs=0), first.isel(obs=-1))


def test_a_keyword_that_xarray_made_a_duration_comes_back_in_its_units(folder):
    @tw.physics(age=(0.0, "days"))
    def older(p, field, dt):
        p.age += 0.25

    run = {"runtime": "1h", "step": "30min", "progress": False}
    tw.trace(older, folder / "a.nc", lon=[3, 4], lat=42, z=50e3, out=folder / "0.nc", **run)
    first = xr.load_dataset(folder / "0.nc", decode_timedelta=True)
    second = tw.trace(older, folder / "a.nc", continue_from=first, start="2020-01-01T01:00", **run)
    assert second.age.values.tolist() == [[0.5, 1]] * 2


def test_a_part_of_a_job_is_not_renumbered(folder):
    tidewright("reference", hour_job(folder, 0), "--ids", "3:6", "-o", folder / "middle.nc")
    tidewright("reference", hour_job(folder, 0), "--ids", "0:3", "-o", folder / "front.nc")
    assert "trajectory 3 would become 0" in tidewright("reference", hour_job(folder, 1, "middle.nc"), expect=2).stderr
    assert records(hour_job(folder, 1, "front.nc")).trajectory.max() == 2


@pytest.mark.parametrize("form", ["nc", "zarr", "dataset"])
def test_the_first_particles_of_each_member_keep_their_ids(folder, form):
    @tw.physics(born_as=-1)
    def tagged(p, field, dt):
        assert p.born_as == p.id

    @tagged.seed
    def _(p, field):
        p.born_as = p.id

    def go_on(numbers, members):
        part = first.sel(trajectory=numbers)
        if form == "nc":
            part.to_netcdf(part := folder / "part.nc")
        if form == "zarr":
            encoding = {"time": {"units": "seconds since 1970-01-01", "dtype": "f8"}}
            part.drop_encoding().to_zarr(part := folder / "part.zarr", mode="w", encoding=encoding, **ALL_CHUNKS)
        return tw.trace(tagged, [winds] * members, continue_from=part, start="2020-01-01T01:00", **run)

    winds, run = [folder / "a.nc"], {"runtime": "1h", "step": "30min", "progress": False}
    first = tw.trace(tagged, [winds] * 3, lon=[3, 4, 5, 6], lat=42, z=50e3, **run)
    assert go_on([0, 1, 4, 5, 8, 9], 3).born_as[:, -1].values.tolist() == [0, 1] * 3
    assert go_on([0, 4], 2).born_as[:, -1].values.tolist() == [0, 0]
    for numbers in ([0, 1, 5, 6, 10, 11], [1, 2, 5, 6, 9, 10], [0, 1, 5, 4, 8, 9], [0, 2, 4, 6, 8, 10]):
        with pytest.raises(tw.BadInput, match="would become"):
            go_on(numbers, 3)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("suffix", ["nc", "zarr"])
@pytest.mark.parametrize("change", ["packed", "padded", "transposed", "zeros", "unmarked", "whole times", "other units", "extra"])
def test_an_export_that_was_saved_again_means_the_same(folder, change, suffix):
    model.write_cf(folder / "a.nc")
    physics = STILL | {"parameters": STILL["parameters"] | {"half_life_days": 0.1}}
    seeds = [*model.SEEDS, (19.8, 45, 20e3)]  # which leaves early
    time = {"start": "2020-01-01T00:00:00Z", "end": "2020-01-01T01:00:00Z", "record_every": "10min"}
    tidewright("reference", hour_job(folder, 0, seeds=seeds, physics=physics, time=time), "-o", folder / "0.nc")
    run, encoding = xr.load_dataset(folder / "0.nc", decode_times=False).drop_encoding(), {}
    if change == "packed":
        encoding = {"mass": {"dtype": "i4", "scale_factor": 1e-7, "add_offset": 0.5, "_FillValue": -1}}
    elif change == "padded":
        encoding = {name: {"_FillValue": -999.0} for name in ("time", "lon", "lat", "z", "mass")}
    elif change == "zeros":
        encoding = {name: {"_FillValue": 0.0} for name in ("time", "lon", "lat", "z", "mass")}
    elif change == "unmarked":  # as a plain copy with netCDF4 is
        run = run.assign({name: run[name].fillna(9.969209968386869e36) for name in ("time", "lon", "lat", "z", "mass")})
    elif change == "whole times":
        encoding = {"time": {"dtype": "i8", "_FillValue": -1}}
    elif change == "other units":
        run = xr.load_dataset(folder / "0.nc").drop_encoding()
    elif change == "extra":
        run = run.assign(least=run.mass.min("obs"), total=run.mass.sum())
    else:
        run["mass"] = run.mass.T
    run.to_netcdf(folder / "1.nc", encoding=encoding) if suffix == "nc" else run.to_zarr(folder / "1.zarr", encoding=encoding)
    expected, got = (records(hour_job(folder, 1, earlier, physics=physics)) for earlier in ("0.nc", f"1.{suffix}"))
    np.testing.assert_allclose(got, expected, rtol=1e-6)


@pytest.mark.parametrize("reshape", [lambda mass: mass.min("obs"), lambda mass: mass.expand_dims("k")])
def test_a_variable_of_another_shape_cannot_be_taken_up(folder, reshape):
    (folder / "p.py").write_text("import tidewright as tw\n@tw.physics(mass=1.0)\ndef rest(p, field, dt):\n    pass\n")
    decays = STILL | {"parameters": STILL["parameters"] | {"half_life_days": 0.1}}
    tidewright("reference", hour_job(folder, 0, physics=decays), "-o", folder / "0.nc")
    run = xr.load_dataset(folder / "0.nc", decode_times=False).drop_encoding()
    run.assign(mass=reshape(run.mass)).to_netcdf(folder / "1.nc")
    for physics in (decays, {"source": "p.py"}):
        message = tidewright("reference", hour_job(folder, 1, "1.nc", physics=physics), expect=2).stderr
        assert "'mass'" in message and "(trajectory, obs)" in message


@pytest.mark.parametrize("lost", ["time/0.0", "mass/0.0", "mass/.zarray", "mass/.zattrs", ".zattrs"])
def test_an_export_that_has_lost_a_file_is_refused(folder, lost):
    tidewright("reference", hour_job(folder, 0, physics=STILL), "-o", folder / "0.zarr")
    (folder / "0.zarr" / lost).unlink()
    assert f"lost its file {lost};" in tidewright("reference", hour_job(folder, 1, "0.zarr", physics=STILL), expect=2).stderr


def test_so_is_a_copy_that_has_lost_its_times(folder):
    tidewright("reference", hour_job(folder, 0, physics=STILL), "-o", folder / "0.nc")
    xr.load_dataset(folder / "0.nc", decode_times=False).to_zarr(folder / "0.zarr", **ALL_CHUNKS)
    (folder / "0.zarr/time/0.0").unlink()
    assert "has no time" in tidewright("reference", hour_job(folder, 1, "0.zarr", physics=STILL), expect=2).stderr


def test_a_large_release_takes_no_room_in_the_client(folder, cluster):
    tidewright("reference", hour_job(folder, 0, physics=STILL), "-o", folder / "0.nc")
    job = hour_job(folder, 1, "0.nc", release=[releases("big")[0] | {"count": 4_000_000_000}], physics=STILL)
    assert records(job, "--ids", "10:14").source.tolist() == [0] * 4 + [1] * 4
    if shutil.disk_usage(folder).free > 120 * 2**30:
        pytest.skip("the nodes' disks might hold these seeds")
    needed = re.search(r"seeds take (\d+) MiB", cluster("submit", job, expect=1).stderr)
    assert int(needed[1]) * 2**20 >= 2 * 24 * 4_000_000_000


def test_a_cluster_takes_thousands_of_releases(folder, cluster):
    job = hour_job(folder, 0, particles=NO_FILE | {"count": 17_000}, physics=STILL)
    job.write_text(job.read_text() + "".join(f'[[release]]\nname="r{n}"\nplace=[5,42,5e4]\n' for n in range(17_000)))
    assert cluster.status(cluster.trace(job))["digest"] == Reference(job, "--fast").digest


def write_lower_levels(folder):
    """Returns the top one's pressure in a column."""
    arrays = [("ap", ["lev"], model.AP[4:], "Pa"), ("b", ["lev"], model.B[4:], "1")]
    terms = "ap: ap b: b ps: ps"
    model.write(folder / "a.nc", model.NOMINAL_HPA / 1000, levels=slice(4, None), arrays=arrays, formula_terms=terms)
    return lambda lon, lat: model.AP[4] + model.B[4] * model.column("ps", lon, lat, 0)


def test_seeds_above_the_top_hybrid_level(folder):
    top, random = write_lower_levels(folder), np.random.default_rng(1)
    places = random.uniform([1, 41], [19, 54], (200, 2))
    seeds = [(x, y, top(x, y) + offset) for (x, y), offset in zip(places, random.choice([-3000, -1, 0, 1, 3000], 200))]
    above = [row for row, (x, y, z) in enumerate(seeds) if z < top(x, y) - 0.5]
    message = tidewright("reference", write_job(folder, seeds), expect=2).stderr
    assert f"line {above[0] + 2}:" in message and "above the top level" in message
    tidewright("reference", write_job(folder, seeds, particles={"outside": "drop", "dropped": "dropped.txt"}))
    assert list(map(int, (folder / "dropped.txt").read_text().split())) == above


@pytest.mark.parametrize(("z", "words"), [(30e3, "above the top level"), (95e3, "under the ground")])
def test_old_particles_must_be_in_the_new_winds_air(folder, z, words):
    flat = {name: 0 * model.VALUES[name] for name in "uvw"} | {"ps": 0 * model.VALUES["ps"] + 1e5}
    model.write_cf(folder / "a.nc", values=flat)
    tidewright("reference", hour_job(folder, 0, seeds=[(10, 47, 65e3), (10, 47, z)]), "-o", folder / "0.nc")
    write_lower_levels(folder)
    message = tidewright("reference", hour_job(folder, 1, "0.nc"), expect=2).stderr
    assert "trajectory 1" in message and words in message


def test_old_particles_outside_the_new_winds_stop_if_asked(folder, cluster):
    flat = {name: 0 * model.VALUES[name] for name in "uvw"} | {"ps": 0 * model.VALUES["ps"] + 1e5}
    model.write_cf(folder / "a.nc", values=flat)
    seeds = [(10, 47, 30e3), (10, 47, 65e3), (10, 47, 95e3), (10, 47, 5e3), (3, 42, 80e3)]
    tidewright("reference", hour_job(folder, 0, seeds=seeds, physics=STILL), "-o", folder / "0.nc")
    write_lower_levels(folder)
    particles = NO_FILE | {"from": "0.nc", "outside": "drop", "dropped": "dropped.txt"}
    job = hour_job(folder, 1, particles=particles, physics=STILL, release=releases("new"))
    cluster("export", cluster.trace(job), "-o", folder / "1.nc")
    run = xr.load_dataset(folder / "1.nc")
    assert (folder / "dropped.txt").read_text().split() == ["0", "2", "3"]
    assert run.status.values.tolist() == [2, 1, 2, 2, 1, 1, 1]
    assert run.z[:5, 0].values.tolist() == [z for *_, z in seeds]


@pytest.mark.parametrize("height", [8000, [0, 8000]])
def test_a_height_above_the_top_level(folder, height):
    write_lower_levels(folder)
    sources = [releases("low")[0] | {"count": 10}, releases("volcano")[0] | {"height": height}]
    message = tidewright("reference", write_job(folder, particles=NO_FILE, release=sources), expect=2).stderr
    assert "volcano" in message and "above the top level" in message
    job = write_job(folder, particles=NO_FILE | {"count": 100, "height": height})
    assert "above the top level" in tidewright("reference", job, expect=2).stderr


def test_a_height_that_only_later_particles_overshoot(folder, cluster):
    """Over the mountain, 6 km up is above 400 hPa."""
    model.write(folder / "a.nc", model.NOMINAL_HPA, levels=slice(3, None), units="hPa")
    particles = NO_FILE | {"count": 300, "height": 6000}
    job = write_job(folder, field={"surface_pressure": "ps"}, particles=particles)
    tidewright("reference", job, "--set", "particles.count=1")
    assert "above the top level" in cluster("submit", job, expect=2).stderr


@pytest.mark.parametrize("physics", [{"name": "rk4"}, {"source": "carry.py"}])
def test_a_height_that_a_gap_hides_ends_the_particle(folder, cluster, physics):
    temperature = model.VALUES["t"].copy()
    temperature[:, 5, :, 10:] = np.nan
    model.write_cf(folder / "a.nc", names=list(model.VALUES), values={"t": temperature})
    (folder / "carry.py").write_text("import tidewright as tw\n@tw.physics()\ndef carry(p, field, dt):\n    p.move(1, 0)\n")
    period = ["2020-01-01T00:00:00Z", "2020-01-01T06:00:00Z"]
    sources = [{"name": str(x), "place": [x, 42], "height": 5000, "count": 40, "period": period} for x in (3, 12)]
    sections = {"field": FIELD | {"temperature": "t"}, "particles": NO_FILE, "tuning": {"leg_steps": 5}}
    job = write_job(folder, physics=physics, release=sources, **sections)
    cluster("export", done := cluster.trace(job), "-o", folder / "out.nc")
    run = xr.load_dataset(folder / "out.nc")
    assert run.status.values.tolist() == [1] * 40 + [4] * 40
    assert run.time[40:, 1].isnull().all()
    assert cluster.status(done)["digest"] == Reference(job).digest


@pytest.mark.parametrize("z", [10.0, 1100.0])
def test_a_seed_function_cannot_start_beyond_levels_that_have_no_ground(folder, z):
    model.write(folder / "a.nc", model.NOMINAL_HPA, names="uvw", units="hPa")

    @tw.physics()
    def beyond(p, field, dt):
        pass

    @beyond.seed
    def _(p, field):
        p.z = z

    with pytest.raises(tw.BadInput, match="outside the grid"):
        tw.trace(beyond, folder / "a.nc", lon=[3], lat=42, z=500, runtime="1h", step="1h", progress=False)


def test_a_seed_function_cannot_start_above_the_top_level(folder):
    write_lower_levels(folder)

    @tw.physics()
    def high(p, field, dt):
        pass

    @high.seed
    def _(p, field):
        p.z = field.z_at_height(p, 8000)

    with pytest.raises(tw.BadInput, match="above the top level"):
        tw.trace(high, folder / "a.nc", lon=[3], lat=42, z=90e3, runtime="1h", step="1h", progress=False)


def test_seeds_that_are_kept_are_in_the_air_at_the_times_that_they_then_get(folder):
    """The ground sinks with time, and dropping the first rows makes the others earlier."""
    depths = np.linspace(0, 550, 12)
    seeds = [(3, 42, 110e3)] * 12 + [(3, 42, model.column("ps", 3, 42, 0) + 250 + depth / 2) for depth in depths]
    particles = {"outside": "drop", "release": ["2020-01-01T00:00:00Z", "2020-01-01T06:00:00Z"]}
    first = records(write_job(folder, [(3, 42, 50e3), *seeds, *[(3, 42, 50e3)] * 3], particles=particles)).groupby("trajectory").first()
    assert (first.z <= [model.column("ps", 3, 42, time - model.START) + 0.2 for time in first.time]).all()


@pytest.mark.parametrize("lost", ["mass", "source", "lon"])
def test_a_copy_of_an_export_that_has_lost_a_variables_chunk_is_refused(folder, lost):
    tidewright("reference", hour_job(folder, 0, physics=STILL), "-o", folder / "0.nc")
    xr.load_dataset(folder / "0.nc", decode_times=False).to_zarr(folder / "0.zarr", **ALL_CHUNKS)
    (folder / "0.zarr" / lost / "0.0").unlink()
    message = tidewright("reference", hour_job(folder, 1, "0.zarr", physics=STILL), expect=2).stderr
    assert f"'{lost}' has missing values" in message


def test_nan_that_was_added_to_an_export_is_taken_up_only_if_it_is_said_to_be_meant(folder):
    (folder / "grams.cpp").write_text(IN_GRAMS.replace("1000 * ", ""))
    physics = {"source": "grams.cpp"}
    tidewright("reference", hour_job(folder, 0, physics=physics), "-o", folder / "0.nc")
    run = xr.load_dataset(folder / "0.nc", decode_times=False)
    run.mass[5] = np.nan
    run.to_netcdf(folder / "1.nc")
    assert "tidewright_without_nan" in tidewright("reference", hour_job(folder, 1, "1.nc", physics=physics), expect=2).stderr
    tidewright("reference", hour_job(folder, 1, "1.nc"))  # which does not take it up
    run.assign_attrs(tidewright_without_nan="lon lat z").to_netcdf(folder / "1.nc")
    after = records(hour_job(folder, 1, "1.nc", physics=physics))
    assert after.mass[after.trajectory == 5].isna().all() and after.mass[after.trajectory != 5].eq(2).all()


EVENT = """import math
import tidewright as tw
@tw.physics(landed=math.nan, mass=1.0)
def step(p, field, dt):
    if p.id == {}:
        p.landed = 7.0
"""


@pytest.mark.parametrize("how", [["0.nc"], ["0.zarr"], ["0.zarr", "--parallel"]])
def test_an_export_notes_the_variables_that_have_no_nan(folder, cluster, how):
    (folder / "p.py").write_text(EVENT.format(3))
    physics = {"source": "p.py"}
    cluster("export", cluster.trace(hour_job(folder, 0, physics=physics)), "-o", folder / how[0], *how[1:])
    assert tw.open_dataset(folder / how[0]).tidewright_without_nan == "lon lat z mass"
    landed = records(hour_job(folder, 1, how[0], physics=physics)).groupby("trajectory").landed.last()
    assert landed.dropna().to_dict() == {3: 7}


@pytest.mark.parametrize(("version", "chunk"), [(2, "landed/0.0"), (3, "source/c/0/0")])
def test_on_trust_a_copy_that_lost_a_chunk_equals_one_whose_chunk_was_left_out(folder, version, chunk):
    """For being all NaN, or in Zarr 3 all the whole number 0."""

    def copy(landing):
        (folder / "p.py").write_text(EVENT.format(landing))
        job = hour_job(folder, 0, physics={"source": "p.py"} if version == 2 else STILL)
        if version == 3:
            (folder / "seeds.csv").write_text(f"x,y,z,source\n5,45,50000,{max(landing, 0)}\n")
        tidewright("reference", job, "-o", folder / "0.nc", "--overwrite")
        run, store = xr.load_dataset(folder / "0.nc", decode_times=False), folder / f"{landing}.zarr"
        for name in ("history", "tidewright_physics", "tidewright_digest"):  # which no copy is bound by
            del run.attrs[name]
        run.to_zarr(store, zarr_format=version, consolidated=False)
        return store

    def files(store):
        return {path.relative_to(store): path.read_bytes() for path in store.rglob("*") if path.is_file()}

    damaged, sound = copy(3), copy(-1)
    (damaged / chunk).unlink()
    assert files(damaged) == files(sound)


def calm(calendar="standard", positive="down"):
    days = {"units": "days since 2020-01-01", "calendar": calendar}
    axes = {"time": ("time", [0.0, 30], days), "z": ("z", [0.0, 50], {"units": "m", "positive": positive})}
    axes |= {"lat": ("lat", [40.0, 50], {"units": "degrees_north"}), "lon": ("lon", [0.0, 10], {"units": "degrees_east"})}
    return xr.Dataset({name: (list(axes), np.zeros((2, 2, 2, 2)), {"units": "m/s"}) for name in "uv"}, axes)


def a_day(physics, field, earlier=None, z=20, **more):
    start = {"start": "2020-01-20", "lon": [3], "lat": 42, "z": z} if earlier is None else {"start": "2020-01-21"}
    return tw.trace(physics, field, continue_from=earlier, runtime="1d", step="1d", progress=False, **start | more)


@pytest.mark.parametrize("plain", [False, True])
def test_a_keyword_does_not_go_on_in_other_units(plain):
    in_grams = tw.physics(tw.rk4, mass=(2.0, "kg"))

    @in_grams.record
    def _(p, field):
        return {"mass": (p.mass * 1000, "g")}

    earlier = a_day(in_grams, calm())
    with pytest.raises(tw.BadInput, match='is in "g", but the physics takes it up in "kg"'):
        a_day(in_grams, calm(), earlier, plain=plain)
    assert a_day(tw.physics(tw.rk4, mass=(1.0, "g")), calm(), earlier, plain=plain).mass[0, -1] == 2000
    assert "mass" not in a_day(tw.physics(tw.rk4, size=(1.0, "m")), calm(), earlier, plain=plain)


@pytest.mark.parametrize("plain", [False, True])
@pytest.mark.parametrize("units", ["Celsius", "K"])
def test_units_that_the_export_took_from_the_field_are_not_held_against_a_keyword(units, plain):
    @tw.physics(temp=(1.0, "degC"))
    def warm(p, field, dt):
        p.temp += 1

    @warm.record
    def _(p, field):
        return {"temp": p.temp, "sampled": field.scalar("temp", p)}

    field = calm().assign(temp=calm().u.assign_attrs(units=units))
    earlier = a_day(warm, field, plain=plain)
    assert earlier.temp.units == units
    assert a_day(warm, field, earlier, plain=plain).temp[0, -1] == 3
    earlier.temp.attrs["units"] = "degF"
    with pytest.raises(tw.BadInput, match='is in "degF"'):
        a_day(warm, field, earlier, plain=plain)


@pytest.mark.parametrize("units", [" kg ", "days since 2020", "days since 2020-01"])
def test_a_keyword_goes_on_though_its_units_are_respelt(units):
    earlier = a_day(tw.physics(tw.rk4, kept=(2.0, units)), calm())
    assert a_day(tw.physics(tw.rk4, kept=(5.0, units)), calm(), earlier).kept[0, -1] == earlier.kept[0, -1]
    with pytest.raises(tw.BadInput, match="takes it up in"):
        a_day(tw.physics(tw.rk4, kept=(5.0, "days since 2021")), calm(), earlier)


IN_GRAMS = """
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct InGrams {
  struct State { double kg; };
  void seed(tw::Particle<State>& p, tw::Random&, const tw::Parameters& start) const { p.state.kg = start.number("mass", 2); }
  void step(tw::Particle<State>&, const tw::Field&, double, tw::Random&) const {}
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    out("mass", 1000 * p.state.kg, "g");
  }
};
TIDEWRIGHT_PHYSICS(InGrams)
"""


def gone_on(folder, first, second=None, suffix="cpp"):
    """The job that takes up, with the second physics, what the first has recorded."""
    (folder / f"first.{suffix}").write_text(first)
    (folder / f"second.{suffix}").write_text(second or first)
    job = hour_job(folder, 0, physics={"source": f"first.{suffix}"})
    tidewright("reference", job, "-o", folder / "0.nc", "--overwrite")
    return hour_job(folder, 1, "0.nc", physics={"source": f"second.{suffix}"})


def follow(job):
    """Adds the line that the job's refusal prints, and returns the refusal."""
    message = tidewright("reference", job, expect=2).stderr
    assert "under [particles]" in message
    job.write_text(job.read_text().replace("[particles]\n", f"[particles]\n{message.splitlines()[-1]}\n"))
    return message


CORRECTED = IN_GRAMS.replace('start.number("mass", 2)', 'start.number("mass", 2000) / 1000')


@pytest.mark.parametrize("units", [', "g"', ""])
def test_a_cpp_physics_does_not_go_on_in_other_units(folder, units):
    message = tidewright("reference", gone_on(folder, IN_GRAMS.replace(', "g"', units)), expect=2).stderr
    assert "given 'mass' as 2000, and at once records it as 2000000" in message
    assert records(gone_on(folder, CORRECTED.replace(', "g"', units))).mass.eq(2000).all()


def test_a_particle_that_has_none_of_it_does_not_hide_that(folder):
    job = gone_on(folder, IN_GRAMS.replace('"mass", 2', '"mass", p.id == 9 ? 2 : 0'))
    assert "records it as 2000000" in tidewright("reference", job, expect=2).stderr


def test_a_physics_that_takes_up_what_it_records_does_not_take_anothers_grams_for_kg(folder):
    job = gone_on(folder, IN_GRAMS, IN_GRAMS.replace("1000 * ", "").replace('"g"', '"kg"'))
    assert 'is in "g", but the physics records it in "kg"' in tidewright("reference", job, expect=2).stderr


@pytest.mark.parametrize(
    ("old", "new", "words", "expected"),
    [("/ 1000", "/ 2000", "records it as 1000", 1000), ('out("mass"', 'out("left"', "does not record it", 2000)],
)
def test_a_value_that_does_not_come_back_goes_on_once_its_units_are_declared(folder, old, new, words, expected):
    job = gone_on(folder, CORRECTED, CORRECTED.replace(old, new))
    assert words in follow(job)
    assert records(job).iloc[:, -1].eq(expected).all()
    assert 'takes it up in "kg"' in tidewright("reference", job, "--set=particles.units.mass=kg", expect=2).stderr
    assert "no such starting value" in tidewright("reference", job, "--set=particles.units.size=m", expect=2).stderr


RECORDING = "import tidewright as tw\nstep = tw.physics(tw.rk4, θ={})\n@step.record\ndef _(p, field):\n    return {{'θ': {}}}\n"


@pytest.mark.parametrize(("keyword", "recorded"), [("2.0", "1000 * p.θ"), ("(2.0, 'kg')", "1000 * p.θ"), ("2.0", "(1000 * p.θ, 'g')")])
def test_nor_does_a_keyword_whose_units_are_missing(folder, keyword, recorded):
    job = gone_on(folder, RECORDING.format(keyword, recorded), suffix="py")
    assert "records it as 2000000" in follow(job)
    assert records(job).θ.eq(2_000_000).all()


def test_nor_one_that_is_named_like_a_variable_of_the_field():
    field = calm().assign(temp=calm().u.assign_attrs(units="K"))

    @tw.physics(temp=(280.0, "K"))
    def kelvin(p, field, dt):
        pass

    @tw.physics(temp=(7.0, "degC"))
    def celsius(p, field, dt):
        p.temp += 0 * field.scalar("temp", p)

    with pytest.raises(tw.BadInput, match='is in "K", but the physics takes it up in "degC"'):
        a_day(celsius, field, a_day(kelvin, field))


def test_on_trust_grams_without_units_equal_as_many_kg(folder):
    def exported(keyword, recorded):
        gone_on(folder, RECORDING.format(keyword, recorded), suffix="py")
        run = xr.load_dataset(folder / "0.nc")
        del run.attrs["history"], run.attrs["tidewright_physics"]
        return run

    xr.testing.assert_identical(exported("2.0", "1000 * p.θ"), exported("2000.0", "p.θ"))


def test_the_atmosphere_takes_up_only_kg(folder):
    tidewright("reference", hour_job(folder, 0, physics=STILL), "-o", folder / "0.nc")
    with model.netCDF4.Dataset(folder / "0.nc", "a") as file:
        file["mass"].units = "g"
    assert 'is in "g"' in tidewright("reference", hour_job(folder, 1, "0.nc", physics=STILL), expect=2).stderr


@pytest.mark.parametrize("form", ["dataset", "job"])
def test_depths_do_not_go_on_as_heights_nor_dates_in_another_calendar(tmp_path, cluster, form):
    def job(name, winds, day, particles):
        winds.to_netcdf(tmp_path / f"{name}.nc")
        time = {"start": f"2020-01-{day}", "end": f"2020-01-{day + 1}", "step": "1d"}
        return write_job(tmp_path, [(3, 42, 20)], field={"files": [f"{name}.nc"], "wind": ["u", "v"]}, time=time, particles=particles)

    def complaint(winds):
        if form == "job":
            return cluster("submit", job("later", winds, 21, NO_FILE | {"from": earlier}), expect=2).stderr
        with pytest.raises(tw.BadInput) as refusal:
            a_day(tw.rk4, winds, earlier)
        return str(refusal.value)

    earlier = cluster.trace(job("first", calm("noleap"), 20, {})) if form == "job" else a_day(tw.rk4, calm("noleap"))
    assert "its z is positive down, but the field's up" in complaint(calm("noleap", "up"))
    assert "its calendar is noleap, but the field's is standard" in complaint(calm())


def test_what_means_the_same_goes_on():
    assert a_day(tw.rk4, calm("365_day"), a_day(tw.rk4, calm("noleap"))).z[0, -1] == 20
    assert a_day(tw.rk4, calm("proleptic_gregorian", "up"), a_day(tw.rk4, calm(), z=0)).z[0, -1] == 0
    dated = tw.physics(tw.rk4, born=(3.0, "hours since 2020-01-01 00:00:00"))
    earlier = xr.decode_cf(a_day(dated, calm()))
    assert a_day(dated, calm(), earlier).born[0, -1] == earlier.born[0, -1]
