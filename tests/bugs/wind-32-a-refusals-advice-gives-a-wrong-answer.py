"""Two sound files are refused, and the line that the refusal offers makes the job run wrongly.
- `x` and `y` number the columns and rows, and lon(x) and lat(y) are the wind's coordinates. The advice is x = "degrees_east", y = "degrees_north",
  and the numbers are then taken for degrees, against `lon` and `lat`. Without the two counts the file is read rightly.
  (src/dataset/cf/roles.cpp, coordinate_of() passes over a bare count only for levels.)
- The calendar is spelled "gregorian_proleptic", and counts from the year 1. The advice is "standard", "noleap" or "360_day". None is right:
  "standard" shifts every date by two days. (src/dataset/cf/times.cpp, read_dates() leaves "proleptic_gregorian" out.)

Promises: P207 ("A refusal prints the line to add to the job"), P52, P93.
A case follows the advice only if the refusal gives it.
"""

from wind_lib import *


def counted(data):
    try:
        records = trace(data, (10, 20))
    except Refused as refusal:
        if 'x = "degrees_east"' not in str(refusal):
            raise
        records = trace(data, (10, 20), units={"x": "degrees_east", "y": "degrees_north"})
    return ends_at(records, *east_of(10, 20, 10 * DAY))


def dated(calendar):
    data = box(hours=range(6), u=lambda d: d.time, v=0.0)  # 1 m/s more each day
    data["time"] = (
        "time",
        pd.Timestamp("2020-01-01").toordinal() - 1.0 + np.arange(6),
        {"units": "days since 0001-01-01 00:00:00", "calendar": calendar},
    )
    start = {"start": "2020-01-01T00:00:00Z"}
    try:
        records = trace(data, (10, 20), time=start)
    except Refused as refusal:
        if "proleptic_gregorian" in str(refusal) or '"standard"' not in str(refusal):
            raise
        records = trace(data, (10, 20), time=start, calendar="standard")
    return ends_at(records, *east_of(10, 20, 0.5 * DAY))


plain = box(u=lambda d: d.lat / 2, v=0.0).rename_dims(lon="x", lat="y").drop_indexes(["lon", "lat"])
judge(
    {"no counts": lambda: counted(plain), "proleptic_gregorian": lambda: dated("proleptic_gregorian")},
    {
        "counts": lambda: counted(plain.assign_coords(x=np.arange(61), y=np.arange(71))),
        "gregorian_proleptic": lambda: dated("gregorian_proleptic"),
    },
)
