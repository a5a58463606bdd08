# reader-12: Parquet's times are not marked as UTC

- Class: wrong answer
- State: open
- Test: `tests/bugs/reader-12-parquets-times-are-not-marked-as-utc.py`, expected to fail
- Found by: an independent test (reader)

**How it showed.** The `time` of a Parquet export is a timestamp with isAdjustedToUTC=false, which Parquet defines as a local time. DuckDB in Tokyo, asked for the
record at 12:00 UTC, silently gives that of 21:00 UTC.

Promise: P273 ("Its `time` is a UTC timestamp").

**Cause.** python/tidewright/parquet_command.py, _Column: pa.timestamp("us") has no tz="UTC".

**Fix.** None yet. The plan is to mend the function that the cause names.
