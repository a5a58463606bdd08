"""`tidewright_times` does not give the times that were selected, if they have fractions of a second.

`--time 2020-01-01T00:00:00.1` is noted as "2020-01-01T00:00:0.0999999Z", which is not ISO 8601. A time of 50.015625 s is
noted as 50.0156, and giving that back to `--time` selects no record.

Promise: P270 (an export's attributes give its times).
Cause: src/field/calendar.cpp to_string prints the seconds with {:02g}, which has six digits and pads only whole numbers.
"""

from query_lib import *

import datetime

with cluster() as lab:

    def noted(step, second):
        job = done(
            lab, dated() | {"time": {"start": "2020-01-01", "runtime": "1min", "step": step, "record_every": step}}
        )
        return job, exported("export", job.id, "--time", f"2020-01-01T00:00:{second}").tidewright_times

    def rows_again(second):
        job, text = noted(1 / 64, second)
        return len(table("read", job.id, "--time", text))

    def parsed(second):
        text = noted(0.1, second)[1]
        try:
            moment = datetime.datetime.fromisoformat(text)
        except ValueError:
            return text
        return round(moment.second + moment.microsecond / 1e6, 4)

    case("control: a whole second, given back", 4, lambda: rows_again("50"), control=True)
    case("control: a whole second, parsed", 1, lambda: parsed("01"), control=True)
    case("50.015625, given back", 4, lambda: rows_again("50.015625"), may_refuse=False)
    case("0.1, parsed", 0.1, lambda: parsed("00.1"), may_refuse=False)
verdict("tidewright_times has other times than were selected")
