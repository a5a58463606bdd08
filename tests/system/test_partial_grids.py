"""A job that is not done gives the time bins and samples that are complete, with their final bits, and no others."""

import os
import signal
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import xarray as xr
from harness import Cluster, until
from test_flux_maps import HOUR, START, air

# From `hold` hours on, it crawls until the file `gate` exists. The results do not depend on that.
GATED = """#include <unistd.h>
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Gated {
  struct State { double mass, steps; };
  std::string gate;
  double hold;
  explicit Gated(const tw::Parameters& p) : gate(p.text("gate")), hold(p.number("hold")) {}
  void seed(tw::Particle<State>& p, tw::Random&) const { p.state = {1e9, 0}; }
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {
    tw::rk4(p, field, dt);
    if (++p.state.steps * std::abs(dt) > 3600 * hold && access(gate.c_str(), F_OK) != 0) usleep(3000);
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    out("mass", p.state.mass, "kg");
  }
};
TIDEWRIGHT_PHYSICS(Gated)
"""
GRID = {"name": "map", "x": [0, 60, 30], "y": [-10, 10, 4], "vertical": "height", "z": [0, 900, 9000], "every": "5h"}


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("gated.cpp").write_text(GATED)
    air().to_netcdf("calm.nc")
    gap = air()
    gap.u.loc[{"lon": 40}] = np.nan  # the first particle meets it in the 11th hour, after two bins
    gap.to_netcdf("gap.nc")


def study(hold: float, way: int = 1, **sections: Any) -> dict[str, Any]:
    return {
        "field": {"files": ["calm.nc", "gap.nc"], "surface_pressure": "sp"},
        "time": {"start": str(START + 72 * HOUR * (way < 0)), "runtime": f"{72 * way}h", "step": "5min"},
        "particles": {"count": 100, "region": [[20, 28.3], [-5, 5]], "height": [0, 2000]},
        "physics": {"source": "gated.cpp", "parameters": {"gate": str(Path("gate").absolute()), "hold": hold}},
        "grid": [GRID],
        "tuning": {"leg_steps": 48, "shard_size": 32, "sum_parts": 2},
    } | sections


def so_far(job: tw.Job, bins: int, *arguments: Any, **keys: Any) -> xr.Dataset:
    found: list[xr.Dataset] = []

    def has_them() -> bool:
        try:
            found.append(job.grid("map", *arguments, partial=True, **keys))
        except tw.TidewrightError as error:
            assert 'nothing of "map" is complete' in str(error)
        return bool(found) and found[-1].sizes["time"] >= bins

    until(has_them, f"{bins} time bins are complete")
    return found[-1]


def assert_is_part_of(part: xr.Dataset, whole: xr.Dataset) -> None:
    assert (part.tidewright_complete, whole.tidewright_complete) == (0, 1) and part.sizes["time"] < whole.sizes["time"]
    same = whole.sel(time=part.time)
    absent = [name for name in same if name not in part]  # counts of losses that are still to come
    assert all((same[name] == 0).all() for name in absent) and part.equals(same.drop_vars(absent))


@pytest.mark.filterwarnings("ignore:the (grid|sample).*lacks")
def test_bins_and_samples_so_far_are_final_through_a_loss_and_a_cancel(start_cluster: Callable[[int], Cluster]) -> None:
    nodes = start_cluster(3)
    towers = pd.DataFrame({"lon": [24, 50], "lat": 0, "height": 900})
    sample = [{"name": "towers", "file": towers, "radius": 5e5, "depth": 1800, "window": "3h"}]
    job = tw.Cluster(nodes.file).submit(study(12, sample=sample))
    with pytest.raises(tw.TidewrightError, match="not done.*partial=True"):
        job.grid("map")
    parts = [so_far(job, 2, "concentration")]
    assert "unfinished" in tw.plot(parts[0]).get_suptitle()
    samples = job.sample("towers", partial=True)
    os.kill(nodes.pid(2), signal.SIGKILL)
    parts.append(so_far(job, 2, "concentration"))
    one = so_far(job, 2, member=1)
    cells = pd.read_parquet(job.export_grid("cells.parquet", "map", partial=True, member=0))

    cancelled = job.cluster.submit(study(20), priority=1)
    so_far(cancelled, 3)
    cancelled.cancel()
    Path("gate").touch()
    job.wait(progress=False)
    whole = job.grid("map", "concentration", partial=True)
    parts.append(cancelled.grid("map", "concentration", partial=True))
    for part in parts:
        assert_is_part_of(part, whole)
    assert whole.concentration.isnull().any(["z", "y", "x"]).values[:, :3].tolist() == [
        [False] * 3,
        [False, False, True],
    ]
    assert parts[-1].concentration_missing_data.max() > 0
    assert_is_part_of(one, job.grid("map", member=1))
    assert set(cells.groupby("time")["map"].sum()) == {100 * 5 * 3600}

    final, is_known = job.sample("towers"), samples.particles.notnull().values
    assert samples.tidewright_complete == 0 and is_known[:, :4].all() and not is_known[:, -1].any()
    assert samples.mixing_ratio.where(~is_known).isnull().all() and samples.mixing_ratio.max() > 0
    np.testing.assert_array_equal(samples.mixing_ratio.values[is_known], final.mixing_ratio.values[is_known])


def test_a_footprint_so_far_has_the_latest_times(cluster: Cluster) -> None:
    field = {"files": ["calm.nc"], "surface_pressure": "sp"}
    job = tw.Cluster(cluster.file).submit(study(12, -1, field=field))
    part = so_far(job, 2, "footprint")
    Path("gate").touch()
    whole = job.wait(progress=False).grid("map", "footprint")
    assert_is_part_of(part, whole)
    assert part.time[-1] == whole.time[-1]


def test_a_job_without_a_complete_bin_says_so(cluster: Cluster) -> None:
    job = tw.Cluster(cluster.file).submit(study(4, grid=[GRID | {"every": "72h"}]))
    until(lambda: job.status()["share_done"] > 0, "a leg is stored")
    job.cancel()
    with pytest.raises(tw.TidewrightError, match='nothing of "map" is complete'):
        job.grid("map", partial=True)
