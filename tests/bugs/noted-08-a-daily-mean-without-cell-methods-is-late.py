"""A daily mean is traced half a day late if it has no `cell_methods`, though its bounds end at its labels and its long_name says "mean".

Promises: P93 (what is in doubt is refused); docs/wind-files.md (a time mean is dated by the middle of its bounds); and
docs/on-trust.md's own rule, that wrong input which leaves a sign is a bug. Its row excuses a mean that lacks either of the two.
No other variable could own the bounds. The control has `cell_methods`. A refusal that names `time_coordinate` would do.
Cause, by reading the journal (declared-meanings.md): only `cell_methods`, NCEP's `statistic` or GRIB's and THREDDS's marks make a mean.
"""

from noted_lib import *


def trial(folder, fault):
    hours = np.arange(24.0, 24 * 7, 24)
    data = flat(hours, u=(hours - 12) / 24)  # the speed is the time in days, so a mean is that of its middle
    data["time_bnds"] = (("time", "two"), np.column_stack([hours - 24, hours]))
    data.time.attrs = HOURS | {"bounds": "time_bnds"}
    for name in "uv":
        data[name].attrs = (
            SPEED | {"long_name": f"daily mean {name} wind"} | ({} if fault else {"cell_methods": "time: mean"})
        )
    data.to_netcdf(folder / "air.nc")
    (folder / "seeds.csv").write_text("lon,lat\n5,0\n")
    said, result = reference(
        write_job(
            folder,
            field={"files": ["air.nc"]},
            physics={"name": "rk4"},
            particles={"file": "seeds.csv"},
            time={"start": "2020-01-03T00:00:00", "runtime": "1d", "step": "10min"},
        )
    )
    if fault and said.returncode == 2 and "time_coordinate" in said.stderr:
        return None
    need(result, brief(said))
    moved = (last(result, "lon") - 5) * METRES_A_DEGREE / 1000
    say(f"it moved {moved:.0f} km;", said.stderr.strip() or "nothing is said")
    if abs(moved - 216) > 1:
        return f"the particle moved {moved:.0f} km for 216, though each time's bounds are the day before it"


compare(trial)
