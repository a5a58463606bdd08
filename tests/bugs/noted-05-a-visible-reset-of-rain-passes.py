"""A total of rain that is reset, and visibly falls in the file, is traced as "running" if it rises where the particles are.

Promises: P373, P93; docs/dispersion.md (`"running"` is refused if the files show a reset); and docs/on-trust.md's own rule, that
wrong input which leaves a sign is a bug. Its row for this case excuses a sign that is there.
1, 2 and 4 mm fall on the puff, and the total begins anew before the last hour. Everywhere else it falls from 30 mm to 0. The job
exits 0, and washes out with 1 mm for 4. The control is a total that is never reset.
Cause: src/physics/dispersion/weather.cpp looks for a fall only at the particles. The journal (dispersion-reviewed.md) says so.
"""

from noted_lib import *


def trial(folder, fault):
    data = air(range(4))
    total = np.zeros(data.sp.shape, "f4") + np.reshape([0, 10, 30, 0 if fault else 30], (-1, 1, 1))
    total[:, 8:13, 8:13] = np.reshape([0, 1, 3, 4 if fault else 7], (-1, 1, 1))
    data.assign(tp=(data.sp.dims, total, {"units": "mm"})).to_netcdf(folder / "air.nc")
    job = write_job(
        folder,
        field={"files": ["air.nc"], "surface_pressure": "sp", "periods": {"tp": "running"}},
        time={"start": START, "runtime": "3h", "step": "10min"},
        release=[{"name": "a", "place": [10, 0], "height": 50, "mass": 1.0, "count": 1}],
        physics={"name": "atmosphere", "parameters": STILL | {"rain": "tp", "rain_top": 3000, "washout": [1e-4, 1]}},
    )
    said, result = reference(job)
    if fault and said.returncode in (1, 2) and "reset" in said.stderr:
        return None
    need(result, brief(said))
    rain = -np.log(last(result, "mass")) / 0.36
    say(f"{rain:.2f} mm washed the puff;", said.stderr.strip() or "nothing is said")
    if abs(rain - 7) > 0.01:
        return f"{rain:.1f} mm of rain were used for 7, though the total falls by 30 mm in 94% of the file's cells"


compare(trial)
