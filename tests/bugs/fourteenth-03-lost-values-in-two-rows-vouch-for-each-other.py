"""Missing values that `ncpdq` stored as the middle of the range are traced as a wind of 20 m/s amid one of 2 m/s, if two to twelve of them
lie in neighbouring rows. One alone is refused.

Promises: P93. on-trust.md excepts only those stored "as a wind much like that beside them". A regression from the fix of eleventh-05.
Cause: src/dataset/cf/vetting.cpp, sticks_out(): goes_on() takes the doubtful code itself, in the next row, for a current that goes on.
"""

from wind_lib import *

if not shutil.which("ncpdq"):
    no_verdict("ncpdq is not installed")


def case(holes, fill=1e20):
    def run():
        data = box(u=lambda d: 2 + 36 * ((d.lat + 10) / 70) ** 4, v=lambda d: d.lon / 1e6)
        for lon, lat in holes:
            data.u.loc[{"lon": lon, "lat": lat}] = np.nan
        data.u.encoding["_FillValue"] = fill
        subprocess.run(["ncpdq", plain := save(data), packed := new(".nc")], check=True, capture_output=True)
        truth = trace(plain, (10, 0)).iloc[-1]
        return ends_at(trace(packed, (10, 0)), truth.x, truth.y)

    return run


PAIR = [(11, 0), (11, 1)]
judge(
    {"none missing": case([]), "a _FillValue that can be packed": case(PAIR, -32767.0)},
    {
        "one": case(PAIR[:1]),
        "two in a column": case(PAIR),
        "two on a diagonal": case([(11, 0), (12, 1)]),
        "twelve in a column": case([(11, lat) for lat in range(-6, 6)]),
    },
)
