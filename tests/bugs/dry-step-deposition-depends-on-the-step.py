"""Without turbulence, the mass that dry deposition leaves depends on the step, and nothing warns.

Promise: P372. A puff in a simple boundary layer deposits at 1 cm/s for a day. The control halves a short step, and the
trigger is a step of an hour. A refusal or a warning that names the step would do.
"""

from noted_lib import *


def trial(folder, fault):
    air().to_netcdf(folder / "air.nc")

    def job(step):
        return write_job(
            folder,
            field={"files": ["air.nc"], "surface_pressure": "sp", "top_and_bottom": "reflect"},
            time={"start": START, "runtime": "1d", "step": step},
            release=[{"name": "a", "place": [10, 0], "height": 500, "mass": 1.0, "count": 4000}],
            physics={"name": "atmosphere", "parameters": {"boundary_layer_height": 1000, "dry_velocity": 0.01}},
        )

    wanted = float(traced(job("2min"), "--fast").mass.isel(obs=-1).sum())
    said, result = reference(job("1h" if fault else "1min"), "--fast")
    if fault and "step" in said.stderr:
        return None
    need(result, brief(said))
    found = float(result.mass.isel(obs=-1).sum())
    say(f"{found:.2f} kg are left, for {wanted:.2f}")
    if abs(found / wanted - 1) > 0.1:
        return f"{found:.2f} of the mass is left, for {wanted:.2f} with short steps"


compare(trial)
