"""Row clients-47 (rest). Particles at 10 m go on in a job that names no wind, and are traced with the wind of 300 m.

The GRIB file has 2 m/s at 10 m and 20 m/s at 300 m. The first job names `10u`. The second names none, so Tidewright chooses `u`, and the
particle ends 1,550 km off. The same start in a seed file is refused. In the control the second job names `10u`.

Promises: P320 (a choice between several winds is refused), P93, P302, P87.
Cause: the check in covers (src/job/places.cpp) is left out for `from`, so that particles which have sunk may go on. It is left
out even if the wind was not named, and is another than the earlier job's, whose job file the export holds.
"""

import sys

sys.dont_write_bytecode = True
from wind_lib import *
import eccodes

with open("heights.grib", "wb") as file:
    for step, (level, speed), name in itertools.product((0, 24, 48), ((10, 2.0), (300, 20.0)), "uv"):
        message = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2")
        for key, value in dict(
            dataDate=20200101,
            dataTime=0,
            step=step,
            shortName=name,
            typeOfLevel="heightAboveGround",
            level=level,
            Ni=61,
            Nj=31,
            latitudeOfFirstGridPointInDegrees=30.0,
            latitudeOfLastGridPointInDegrees=0.0,
            longitudeOfFirstGridPointInDegrees=0.0,
            longitudeOfLastGridPointInDegrees=60.0,
            iDirectionIncrementInDegrees=1.0,
            jDirectionIncrementInDegrees=1.0,
        ).items():
            eccodes.codes_set(message, key, value)
        eccodes.codes_set_values(message, np.full(61 * 31, speed if name == "u" else 0.0))
        eccodes.codes_write(message, file)


def day(number, particles, **field):
    job = text_file(
        tomli_w.dumps(
            {
                "field": {"files": ["heights.grib"]} | field,
                "particles": particles,
                "physics": {"name": "rk4"},
                "time": {"start": f"2020-01-0{number}T00:00:00Z", "runtime": "1d", "step": "10min"},
            }
        ),
        ".toml",
    )
    done = subprocess.run(
        [PROGRAM, "run", job, "--nodes", "2", "--threads", "1", "-o", out := new(".nc")],
        capture_output=True,
        text=True,
        timeout=150,
    )
    if done.returncode == 2:
        raise Refused(done.stderr.strip())
    done.check_returncode()
    return out


def go_on(**field):
    last = xr.load_dataset(day(2, {"from": first}, **field)).isel(trajectory=0, obs=-1)
    off = km_apart((float(last.lon), float(last.lat)), east_of(10, 10, 2 * 2 * DAY))
    return None if off < 1 else f"the particle at {float(last.z):.0f} m ends {off:.0f} km off"


first = day(1, {"file": text_file("x,y,z\n10,10,10\n")}, wind=["10u", "10v"])
judge({"the second job names 10u": lambda: go_on(wind=["10u", "10v"])}, {"the second job names no wind": go_on})
