"""Large plain files are cut where bricks end. They must give what the same values give in whole levels."""

import numpy as np
import pytest
from harness import Reference
from wind_files import _winds, write, write_job


@pytest.fixture(scope="module")
def winds():
    axes = {
        "time": [0, 3600, 7200, 10800],
        "level": np.linspace(200, 1000, 14),
        "lat": np.linspace(-60, 60, 50),
        "lon": 0.5 * np.arange(720),
    }
    units = {"level": "hPa", "lat": "degrees_north", "lon": "degrees_east", "w": "hPa s-1"}
    region = (0, 360), (-60, 60), (200, 1000)
    made = _winds(axes, units, {"u": 60, "v": 60, "w": 0.02}, region, 1, radius=6_371_229)
    made.seeds = np.random.default_rng(2).uniform(*np.transpose(region), (3000, 3))
    return made


@pytest.fixture(scope="module")
def digest(winds, tmp_path_factory):
    folder = tmp_path_factory.mktemp("levels")
    write(folder / "w.nc", winds, zlib=True, complevel=1, chunksizes=(1, 1, 50, 720))
    return Reference(write_job(folder, winds, end_h=3)).digest


@pytest.mark.parametrize(
    "flip, format", [((), "NETCDF3_64BIT"), (("lat", "level"), "NETCDF3_64BIT"), (("lat",), "NETCDF4")]
)
def test_either_way_up_on_one_machine_and_on_several(winds, digest, start_cluster, tmp_path, flip, format):
    write(tmp_path / "w.nc", winds, flip=flip, format=format, order=list(winds.axes))
    job = write_job(tmp_path, winds, end_h=3)
    assert Reference(job).digest == digest
    cluster = start_cluster(3)
    end = cluster.wait(cluster.submit(job))
    assert end["digest"] == digest
    assert end["source_bytes_read"] < 1.01 * (tmp_path / "w.nc").stat().st_size
