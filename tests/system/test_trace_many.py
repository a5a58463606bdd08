"""tw.trace with many seeds, which it packs, and traces in small cohorts."""

import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import xarray as xr
from harness import tidewright

COUNT = 40_000
RUN = {"start": "2020-01-01", "runtime": "1d", "step": "1h", "record_every": "6h", "progress": False}


@pytest.fixture
def field():
    metres = {"units": "m"}
    axes = {
        "time": pd.date_range("2020-01-01", periods=4, freq="8h"),
        "y": ("y", np.linspace(0, 1000, 11), metres),
        "x": ("x", np.linspace(0, 10000, 21), metres),
    }
    winds = np.random.default_rng(1).uniform(-0.01, 0.02, (2, 4, 11, 21))
    return xr.Dataset(
        {name: (tuple(axes), wind, {"units": "m/s"}) for name, wind in zip("uv", winds, strict=True)}, axes
    )


@pytest.fixture
def seeds():
    random = np.random.default_rng(2)
    return {
        "x": random.uniform(0, 10000, COUNT),
        "y": random.uniform(0, 1000, COUNT).astype("f4"),
        "time": np.datetime64("2020-01-01T00") + random.integers(0, 20, COUNT),
        "mass": np.where(np.arange(COUNT) % 999 == 7, np.nan, random.lognormal(0, 30, COUNT)),
        "tag": random.integers(-(2**52), 2**52, COUNT),
    }


@tw.physics(mass=1.0, tag=0)
def carry(p, field, dt):
    tw.rk4(p, field, dt)


def test_seeds_arrive_whole_and_go_as_a_few_do(field, seeds):
    many = tw.trace(carry, [field, field], seeds | {"note": ["a, b"] * COUNT}, threads=2, **RUN)
    for name, given in seeds.items():
        np.testing.assert_array_equal(many[name][:COUNT, 0], given)
    few = tw.trace(carry, field, {name: given[::401] for name, given in seeds.items()}, **RUN)
    assert len(set(few.status.values)) > 1
    for name in [*seeds, "status"]:
        np.testing.assert_array_equal(many[name][COUNT::401], few[name])


def test_times_in_memory_are_those_that_xarray_decodes(field, seeds, tmp_path):
    run = RUN | {"step": "1800.25s", "record_every": "7201s", "runtime": "72010s"}
    loaded = tw.trace(carry, field, seeds, **run)
    assert loaded.time.isnull().any()
    xr.testing.assert_equal(loaded, tw.trace(carry, field, seeds, out=tmp_path / "out.nc", **run))


def test_piped_records_of_several_bands_are_the_exports(field, seeds, tmp_path):
    (source := tmp_path / "named.cpp").write_text("""
        #include <tidewright/physics.hpp>
        namespace tw = tidewright;
        struct Named {
          void step(tw::Batch<>& batch, const tw::Field& field, double dt) const { tw::rk4(batch, field, dt); }
          void record(const tw::Particle<>& p, const tw::Field&, tw::Recorder& out) const {
            out.position(p);
            out("nume\u0301ro 1 2", int(p.id));
          }
        };
        TIDEWRIGHT_PHYSICS(Named)""")
    job, run = (
        (source, [field, field], {name: seeds[name] for name in ("x", "y", "time")}),
        RUN | {"record_every": "1h"},
    )
    xr.testing.assert_equal(tw.trace(*job, **run), tw.trace(*job, out=tmp_path / "out.nc", **run))


def test_a_late_seed_is_refused_or_dropped_by_its_number(field, seeds):
    seeds["x"][31_234] = -5
    with pytest.raises(tw.BadInput, match="seed 31234: -5 is outside"):
        tw.trace(carry, field, seeds, **RUN)
    with pytest.warns(match="dropped: 1"):
        kept = tw.trace(carry, field, seeds, outside="drop", **RUN).seed
    assert set(range(COUNT)) - set(kept.values) == {31_234}
    seeds["time"][777] += 100
    with pytest.raises(tw.BadInput, match="seed 777: the time"):
        tw.trace(carry, field, seeds, **RUN)


@pytest.mark.parametrize(
    "packed",
    [b"", b"0\n\n", b"3\n=2020-01-01\n", b"3\n=2020-01-01\n\n" + bytes(23), b"3\n\n" + bytes(24), b"2\n\n" + bytes(16)],
)
def test_damaged_packed_rows_are_refused(field, tmp_path, packed):
    field.to_netcdf(tmp_path / "wind.nc")
    (tmp_path / "seeds.csv").write_text("x,y,time\n1,1,2020-01-01\n")
    (tmp_path / "seeds.bin").write_bytes(packed)
    (tmp_path / "job.toml").write_text("""
        field = { files = ["wind.nc"], wind = ["u", "v"] }
        time = { start = 2020-01-01T00:00:00Z, runtime = "1h", step = "1h" }
        particles = { file = "seeds.csv", packed = "seeds.bin" }
        physics = { name = "rk4" }
    """)
    assert "particles.packed" in tidewright("reference", tmp_path / "job.toml", expect=2).stderr


def test_a_fault_in_a_late_cohort_ends_the_run(field, tmp_path):
    (tmp_path / "faulty.cpp").write_text("""
        #include <tidewright/physics.hpp>
        struct Faulty {
          void step(tidewright::Particle<>& p, const tidewright::Field&, double, tidewright::Random&) const {
            if (p.id == 20000) throw 1;
          }
        };
        TIDEWRIGHT_PHYSICS(Faulty)
    """)
    with pytest.raises(tw.TidewrightError, match="particle 20000"):
        tw.trace(tmp_path / "faulty.cpp", field, count=COUNT, threads=3, **RUN)
