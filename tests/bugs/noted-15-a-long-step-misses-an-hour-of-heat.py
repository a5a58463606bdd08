"""A step that is longer than the heat flux's period passes over whole periods, so an hour of convection does not mix the air.

Promises: P372; docs/dispersion.md ("A sum or mean holds throughout its period", and turbulence goes "in parts of some 10 s").
The air is stable but for its first hour, which has 300 W m-2. With steps of 1 h, the control, a puff from 10 m ends near 960 m, as it
does with 10 min. With steps of 2 h it ends near 370 m, with no word. The same fault lost whole showers, and was fixed only for rain.
Cause, by reading the journal (dispersion-reviewed.md, "What is left"): heat and stress are read only in the step's middle.
"""

from noted_lib import *


def trial(folder, fault):
    data = air(range(7))
    heat = 0 * data.sp.values + np.float32([-40, 300, -40, -40, -40, -40, -40]).reshape(-1, 1, 1)
    data.assign(heat=(data.sp.dims, heat, {"units": "W m-2", "positive": "up"})).to_netcdf(folder / "air.nc")

    def job(step):
        return write_job(
            folder,
            field={
                "files": ["air.nc"],
                "surface_pressure": "sp",
                "top_and_bottom": "reflect",
                "periods": {"heat": "1h"},
            },
            time={"start": START, "runtime": "6h", "step": step},
            release=[{"name": "a", "place": [10, 0], "height": 10, "mass": 1.0, "count": 1000}],
            physics={
                "name": "atmosphere",
                "parameters": {"boundary_layer_height": 2000, "heat_flux": "heat", "friction_velocity": 0.1},
            },
        )

    wanted = float(traced(job("10min"), "--fast").height.isel(obs=-1).mean())
    said, result = reference(job("2h" if fault else "1h"), "--fast")
    if fault and "step" in said.stderr:  # a refusal or a warning
        return None
    need(result, brief(said))
    found = float(result.height.isel(obs=-1).mean())
    say(f"the puff's mean height is {found:.0f} m, for {wanted:.0f}")
    if abs(found / wanted - 1) > 0.15:
        return f"the puff ends at a mean height of {found:.0f} m, for {wanted:.0f}"


compare(trial)
