# query-17: the attribute `tidewright_times` is rounded

- Class: other promise
- State: open
- Test: `tests/bugs/query-17-times-attribute-is-rounded.py`, expected to fail
- Found by: an independent test (query)

**How it showed.** `tidewright_times` does not give the times that were selected, if they have fractions of a second.

`--time 2020-01-01T00:00:00.1` is noted as "2020-01-01T00:00:0.0999999Z", which is not ISO 8601. A time of 50.015625 s is
noted as 50.0156, and giving that back to `--time` selects no record.

Promise: P270 (an export's attributes give its times).

**Cause.** src/field/calendar.cpp to_string prints the seconds with {:02g}, which has six digits and pads only whole numbers.

**Fix.** None yet. The plan is to mend the function that the cause names.
