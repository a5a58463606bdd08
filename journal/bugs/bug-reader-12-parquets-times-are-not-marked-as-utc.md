# reader-12: Parquet's times are not marked as UTC

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_parquet.py`, `test_times_are_timestamps_unless_the_calendar_is_a_models`
- Found by: an independent test (reader)

**How it showed.** DuckDB in Tokyo, asked for the record of 12:00 UTC, gave that of 21:00.

**Cause.** The timestamp had no zone, which Parquet defines as local time.

**Fix.** It is marked as UTC.

**Cost.** pandas and polars now read times with a zone. To compare them with times that have none, use `time.dt.tz_convert(None)` in pandas.
