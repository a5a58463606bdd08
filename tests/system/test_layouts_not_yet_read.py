"""Sound inputs that are still refused.

Each test is expected to fail by one known message alone. A fault in its set-up, any other refusal or a wrong
result fails it outright.
"""

import itertools

import eccodes
import numpy as np
import pytest
import stores
import tomli_w
from harness import tidewright


class KnownRefusal(Exception):
    pass


def still_refused(bug):
    return pytest.mark.xfail(strict=True, raises=KnownRefusal, reason=bug)


def trace(job, env=None, known_refusal=None):
    """What `reference` prints."""
    done = tidewright("reference", job, expect=None, env=stores.NO_AWS | {"HOME": str(job.parent)} | (env or {}))
    if done.returncode > 0 and known_refusal and known_refusal in done.stderr:
        raise KnownRefusal(done.stderr)
    assert done.returncode == 0, done.stderr
    return done.stdout


def westerly_job(folder, z, **field):
    """One particle starts on the equator at 100° E, and flies for an hour."""
    (folder / "seeds.csv").write_text(f"x,y,z\n100,0,{z}\n")
    job = {"time": {"runtime": "1h", "step": 600}, "particles": {"file": "seeds.csv"}, "physics": {"name": "rk4"}}
    (folder / "job.toml").write_text(tomli_w.dumps(job | {"field": field}))
    return folder / "job.toml"


def assert_flew_east_at_10_m_s(csv):
    end = [float(value) for value in csv.splitlines()[-1].split(",")[2:4]]
    assert end == pytest.approx([100 + np.degrees(36 / 6371), 0], abs=1e-3)


@still_refused("outside-12")
def test_grib_on_a_healpix_grid(tmp_path):
    def write_grib(**grid):
        with (tmp_path / "w.grib").open("wb") as file:
            for hour, level, (name, speed) in itertools.product((0, 6), (400, 600), {"u": 10.0, "v": 0.0}.items()):
                message = eccodes.codes_grib_new_from_samples("regular_ll_pl_grib2")
                for key, value in (grid | {"shortName": name, "dataTime": 100 * hour, "level": level}).items():
                    eccodes.codes_set(message, key, value)
                eccodes.codes_set_values(message, np.full(eccodes.codes_get(message, "numberOfDataPoints"), speed))
                eccodes.codes_write(message, file)
                eccodes.codes_release(message)

    job = westerly_job(tmp_path, 500, source="grib", files=["w.grib"], wind=["u", "v"])
    write_grib(
        Ni=12,
        Nj=7,
        numberOfDataPoints=84,
        latitudeOfFirstGridPointInDegrees=90,
        latitudeOfLastGridPointInDegrees=-90,
        longitudeOfLastGridPointInDegrees=330,
        iDirectionIncrementInDegrees=30,
        jDirectionIncrementInDegrees=30,
    )
    assert_flew_east_at_10_m_s(trace(job))
    write_grib(
        tablesVersion=32,
        gridType="healpix",
        Nside=4,
        orderingConvention="nested",
        longitudeOfFirstGridPointInDegrees=45,
        numberOfDataPoints=192,
    )
    assert_flew_east_at_10_m_s(trace(job, known_refusal='variable "u" is missing'))
