"""GFS's file for hour 0 has no sums or means, since no time has passed. A forecast with rain = "tp" is refused for that,
and told to "add the missing file", which does not exist. Without hour 0's file, nothing can be released in the first three hours.
Yet the sum for hours 0 to 3 is in the next file, and the one for hour 0 is never used: elsewhere it may be NaN.

docs/dispersion.md: GRIB's step ranges need no key, and "Periods that begin together, as GFS's do, are subtracted".
Right: 3 + 6 = 9 mm in the first six hours.
Cause: every variable must have every snapshot, even a sum at the series' first time.
"""

import eccodes
from emission_lib import *


def write(name, has_first_sum):
    with open(name, "wb") as file:

        def message(short_name, value, step, level=None):
            grib = eccodes.codes_grib_new_from_samples("regular_ll_pl_grib2" if level else "regular_ll_sfc_grib2")
            keys = {
                "centre": "kwbc",
                "Ni": 11,
                "Nj": 11,
                "latitudeOfFirstGridPointInDegrees": 5,
                "latitudeOfLastGridPointInDegrees": -5,
                "longitudeOfFirstGridPointInDegrees": 0,
                "longitudeOfLastGridPointInDegrees": 10,
                "iDirectionIncrementInDegrees": 1,
                "jDirectionIncrementInDegrees": 1,
                "dataDate": 20200101,
                "dataTime": 0,
            }
            keys |= (
                ({"stepType": "accum"} if short_name == "tp" else {})
                | {"shortName": short_name}
                | ({"level": level} if level else {})
            )
            for key, each in (keys | {"stepRange": step}).items():
                eccodes.codes_set(grib, key, each)
            eccodes.codes_set_values(grib, np.full(121, value))
            eccodes.codes_write(grib, file)
            eccodes.codes_release(grib)

        for hour, mm in ((0, 0.0), (3, 3.0), (6, 9.0)):
            for level in (1000, 850, 500):
                message("u", 1.0, str(hour), level)
                message("v", 0.0, str(hour), level)
            message("sp", 1e5, str(hour))
            if hour > 0 or has_first_sum:
                message("tp", mm, f"0-{hour}")
    return name


def felt(file):
    result, _ = reference(
        field=FIELD | {"files": [file]},
        time={"runtime": "6h", "step": "1h"},
        release=[{"name": "a", "place": [5, 0], "height": 500, "mass": 1.0, "count": 1}],
        physics={"name": "atmosphere", "parameters": STILL | {"rain": "tp", "rain_top": 5000, "washout": WASHOUT}},
    )
    return -np.log(float(result.mass[0, -1])) / WASHOUT[0] / 3600


control(near(felt(write("with.grib2", True)), 9), "with a made-up sum of zeros for hour 0, the particle feels 9 mm")
try:
    mm = felt(write("gfs.grib2", False))
except Refused as refusal:
    verdict([f"the forecast is refused: {refusal}"])
verdict([] if near(mm, 9) else [f"the particle feels {mm:.2f} mm, for 9"])
