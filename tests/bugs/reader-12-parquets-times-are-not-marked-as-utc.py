"""The `time` of a Parquet export is a timestamp with isAdjustedToUTC=false, which Parquet defines as a local time. DuckDB in Tokyo, asked for the
record at 12:00 UTC, silently gives that of 21:00 UTC.

Promise: P273 ("Its `time` is a UTC timestamp").
Cause: python/tidewright/parquet_command.py, _Column: pa.timestamp("us") has no tz="UTC".
"""

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from user_lib import A_DAY, DEGREE, command, differs, job_file, judge, saved, wind

command(
    "reference",
    job_file(wind(), time=A_DAY | {"record_every": "1h"}, particles={"file": saved("lon,lat\n5,0\n", ".csv")}),
    "-o",
    "out.parquet",
)
TABLE = pq.read_table("out.parquet")
pq.write_table(pa.table({"lon": TABLE["lon"], "time": TABLE["time"].cast(pa.timestamp("us", "UTC"))}), "marked.parquet")


def at_noon(file, zone):
    session = duckdb.connect(config={"autoinstall_known_extensions": False})
    session.execute(f"SET TimeZone = '{zone}'")
    (lon,) = session.execute(f"SELECT lon FROM '{file}' WHERE time = TIMESTAMPTZ '2020-01-01 12:00:00+00'").fetchone()
    return differs("the record's hour", round((lon - 5) * DEGREE / 3600), 12)


judge(
    {
        "in UTC": lambda: at_noon("out.parquet", "UTC"),
        "a copy that is marked, in Tokyo": lambda: at_noon("marked.parquet", "Asia/Tokyo"),
    },
    {"in Tokyo": lambda: at_noon("out.parquet", "Asia/Tokyo")},
)
