"""Sound files are refused, and the message names a cause that is not there. No wrong answer is given.
- Times that were joined, under the first file's valid_min and valid_max, as CMEMS writes them: "has missing values; write the file again".
  (src/dataset/cf/variable.cpp, values_of(), which already excuses longitudes.)
- A rotated grid whose rlon runs 340 to 359.5, then 0 to 20: "its grid is mirrored". (src/dataset/mesh/describe.cpp, check_cells() compares the ends of the axis.)
- A wrfout whose dimensions were transposed: "its grid moves ... as a moving nest's does". (src/dataset/mesh/files.cpp, read_into() takes the first dimension for time.)
- GRIB with the 10 m wind and its hourly maximum, as HRRR has: "has level 10 ... twice; keep one forecast". (src/dataset/grib/grib.cpp groups without the statistic.)

Promises: P91, P92 ("They may come in any order"), P52, P207.
A case passes if it is read rightly, or refused without the false cause.
"""

from wind_lib import *


def case(false_cause, files, seed, end, **keys):
    def run():
        try:
            return ends_at(trace(files, seed, **keys), *end)
        except Refused as refusal:
            if false_cause not in str(refusal):
                raise
            return f"is refused with '{false_cause}'"

    return run


END = east_of(10, 20, 10 * DAY)
joined = box()
joined.time.attrs |= {"valid_min": 0.0, "valid_max": 0.0}


def rotated(rlon):
    data = box(lon=rlon, lat=np.arange(-10.0, 10, 0.5)).rename(lon="rlon", lat="rlat")
    data["pole"] = (
        (),
        0,
        {
            "grid_mapping_name": "rotated_latitude_longitude",
            "grid_north_pole_longitude": 180.0,
            "grid_north_pole_latitude": 40.0,
        },
    )
    data.rlon.attrs, data.rlat.attrs = (
        {"units": "degrees", "standard_name": name} for name in ("grid_longitude", "grid_latitude")
    )
    for name, axis in zip("uv", "xy"):
        data[name].attrs |= {"standard_name": f"{axis}_wind", "grid_mapping": "pole"}
    return case("is mirrored", data, (0, 50), pyproj.Geod(a=RADIUS, b=RADIUS).fwd(0, 50, 90, 10 * DAY)[:2])


def surface(data):
    return case("its grid moves", data, (-124, 45), east_of(-124, 45, 3 * DAY), wind=["U10", "V10"])


instants = [(message(name, 103, 10, step), speed) for step in (1, 25) for name, speed in (("u", 10), ("v", 0))]
maxima = [
    (
        message(
            name, 103, 10, step, productDefinitionTemplateNumber=8, typeOfStatisticalProcessing=2, lengthOfTimeRange=1
        ),
        20,
    )
    for step in (0, 24)
    for name in "uv"
]
rlon = np.arange(-20.0, 20.5, 0.5)
judge(
    {
        "times": case("has missing values", box(), (10, 20), END),
        "rotated": rotated(rlon),
        "WRF": surface(wrf()),
        "GRIB": case("keep one forecast", grib(instants), (10, 20), END, wind=["10u", "10v"]),
    },
    {
        "joined times": case("has missing values", joined, (10, 20), END),
        "rlon across 0": rotated(rlon % 360),
        "WRF transposed": surface(wrf().transpose()),
        "GRIB with maxima": case("keep one forecast", grib(instants + maxima), (10, 20), END, wind=["10u", "10v"]),
    },
)
