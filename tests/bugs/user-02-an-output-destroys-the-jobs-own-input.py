"""An output that names one of the job's own inputs silently destroys it, and the command exits 0.
`run -o wind.nc`, `reference -o wind.nc` and `tw.trace(..., "wind.nc", out="wind.nc")` replace the wind with trajectories.
`dropped = "seeds.csv"` empties the seed file. One slip of a shell's completion, or a reused variable, is enough.
docs/exports.md lets an export replace "a file", but here the program has just read that file as the job's input.

Promises: P63, P52, and the rule never to lose data that cannot be replaced.
Cause: src/export/draft.cpp guards only folders; src/job/seeds.cpp opens `dropped` for writing. Neither is compared with the job's inputs.
"""

import contextlib

from user_lib import *

SEEDS = "lon,lat\n5,0\n6,1\n"


def keeps(action, clash):
    data, seeds = saved(wind(), ".nc"), saved(SEEDS, ".csv")
    before = {path: Path(path).read_bytes() for path in (data, seeds)}
    with contextlib.suppress(*([tw.BadInput] if clash else [])):
        action(data, seeds, "" if clash else "other-")
    harmed = [path for path in before if not Path(path).is_file() or Path(path).read_bytes() != before[path]]
    return f"the job's {'wind' if harmed[0] == data else 'seed'} file was overwritten" if harmed else None


ACTIONS = {
    "run -o": lambda data, seeds, other: run(job_file(data, particles={"file": seeds}), "-o", other + data),
    "reference -o": lambda data, seeds, other: command(
        "reference", job_file(data, particles={"file": seeds}), "-o", other + data
    ),
    "tw.trace(out=)": lambda data, seeds, other: trace(tw.rk4, data, lon=5, lat=0, out=other + data, **A_DAY),
    "dropped": lambda data, seeds, other: traced(
        data, particles={"file": seeds, "outside": "drop", "dropped": other + seeds}
    ),
}
judge(*({name: functools.partial(keeps, action, clash) for name, action in ACTIONS.items()} for clash in (False, True)))
