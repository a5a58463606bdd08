"""A file as people save it is read by one part of the program, and refused by another.
- A job file with a byte order mark, as Windows editors and PowerShell write, runs from the command line.
  `tw.reference(job, seeds=...)` refuses it with "Invalid statement (at line 1, column 1)", where nothing wrong can be seen.
- A seed file may have 02.01.2020 06:00, 2020/01/02 06:00 or 2 Jan 2020 06:00, as spreadsheets save dates.
  In a table of receptors the same times "cannot be read".

Promises: P52, P70, P312.
Cause: python/tidewright/job_file.py, _load(), is a second reader of job files. src/job/release_table.cpp, Rows::keys(), does not use readings_of().
"""

from user_lib import *


def job_in_python(mark):
    job = saved(mark + Path(job_file(wind(), particles={"count": 1})).read_bytes(), ".toml")
    command("reference", job)
    return differs("the start", tw.reference(job, seeds={"lon": [5.0], "lat": [0.0]}).lon[0, 0].item(), 5.0)


def leaves(text, as_receptors):
    rows = {"file": saved(f"lon,lat,time\n5,0,{text}\n", ".csv")}
    result = traced(
        wind(),
        time={"runtime": "2d", "step": "1h"},
        **({"release": [rows | {"count": 1}]} if as_receptors else {"particles": rows}),
    )
    return differs("the release", releases_of(result), ["2020-01-02T06:00"])


DATES = ["02.01.2020 06:00", "2020/01/02 06:00", "2 Jan 2020 06:00"]
judge(
    {"no mark": lambda: job_in_python(b""), "receptors with ISO dates": lambda: leaves("2020-01-02 06:00", True)}
    | {f"seeds at {text}": functools.partial(leaves, text, False) for text in DATES},
    {"a job file with a byte order mark": lambda: job_in_python(b"\xef\xbb\xbf")}
    | {f"receptors at {text}": functools.partial(leaves, text, True) for text in DATES},
    may_refuse=False,
)
