"""The examples of the atmosphere, as their scripts run them."""

import os
import shutil
import subprocess
import sys

import numpy as np
import pytest
import xarray as xr
from harness import BINARY, PATIENCE_S, ROOT


def run(example, folder, result, then=None):
    environment = os.environ | {"PYTHON": sys.executable, "TIDEWRIGHT_BIN": str(BINARY)}
    subprocess.run([ROOT / "examples" / example / "run", folder], env=environment, timeout=PATIENCE_S, check=True)
    if then:
        command = [sys.executable, ROOT / "examples" / example / f"{then}.py", folder]
        subprocess.run(command, env=environment | {"PYTHONPATH": str(ROOT / "python")}, timeout=PATIENCE_S, check=True)
        assert (folder / f"{then}.png").stat().st_size > 20_000
    shutil.rmtree(folder / "winds")
    assert (folder / f"{result}.png").stat().st_size > 20_000
    return xr.open_dataset(folder / f"{result}.nc")


def test_co2_builds_up_and_members_differ(tmp_path):
    co2 = run("marrowfield", tmp_path, "co2", then="hemispheres")
    lowest = co2.mixing_ratio_mean.isel(z=0).weighted(np.cos(np.radians(co2.y)))
    assert (lowest.mean(["x", "y"]).diff("time") > 0).all()
    assert co2.mixing_ratio_spread.max() > 0.05 * co2.mixing_ratio_mean.max() > 0.05
    towers, satellite = (xr.open_dataset(tmp_path / f"co2.sample-{name}.nc") for name in ("towers", "satellite"))
    assert towers.mixing_ratio_mean.max() > 2 * satellite.mixing_ratio_mean.max() > 0.2  # a column dilutes it


def test_a_footprint_is_greatest_near_its_tower(tmp_path):
    footprint = run("footprint", tmp_path, "footprint").footprint.sum(["member", "time", "z"])
    greatest = footprint.isel(footprint.argmax(...))
    assert (greatest.x.item(), greatest.y.item()) == pytest.approx((4.926, 51.970), abs=0.5)


def test_ash_falls_thickest_by_its_volcano(tmp_path):
    fallout = run("ash", tmp_path, "fallout").deposition_mean.isel(time=-1, z=0)
    thickest = fallout.isel(fallout.argmax(...))
    assert (thickest.x.item(), thickest.y.item()) == pytest.approx((-19.62, 63.63), abs=2)
    shares = xr.open_dataset(tmp_path / "flight.nc").concentration_exceedance
    assert set(np.unique(shares)) == {0, 0.25, 0.5, 0.75, 1} and (tmp_path / "flight.png").stat().st_size > 20_000
