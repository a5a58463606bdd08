"""Mean rain with CF bounds falls half a period late, and smeared, once a refusal's advice is followed.

Promises: P511 ("A sum or mean holds throughout its period"), P373.
Daily mean rates are labelled by their ends, with bounds, and it rains on the first day alone. A run over all the data
is refused, with the advice time_coordinate = "time". With that key the job is done, with no warning, and half of the
rain falls on the second day. The control has the same rain as sums, with the same bounds.
Right: all on the first day, or a refusal. The means are dated by their ends here, and not by their middles.
Cause: periods_of in src/dataset/cf/surface_flux.cpp marks every mean with bounds as dated by its middle, even where
date_means in means.cpp has kept its label. reading_of in src/job/surface_inputs.cpp then interpolates it.
"""

import numpy as np
import xarray as xr
from air_lib import Cluster, rows, said, scratch, verdict, write_air

JOB = """[time]
start = 2020-01-01T00:00:00Z
runtime = "3d"
step = "1h"
record_every = "1d"
[particles]
count = 1
height = 500
[physics]
name = "atmosphere"
parameters = { rain = "pr", rain_top = 9000, washout = [1e-6, 1] }
"""

with scratch() as folder, Cluster(folder) as cluster:
    field = write_air(folder)
    air = xr.load_dataset(folder / "air.nc", decode_times=False)

    def millimetres(method, units, value, key=""):
        rain = xr.Dataset(
            {
                "pr": (air.sp * 0 + xr.DataArray([0, value, 0, 0], dims="time")).astype("f4"),
                "time_bnds": (("time", "ends"), air.time.values[:, None] + [-24, 0]),
            }
        )
        rain.pr.attrs, rain.time.attrs = (
            {"units": units, "cell_methods": f"time: {method}"},
            air.time.attrs | {"bounds": "time_bnds"},
        )
        rain.to_netcdf(folder / f"{method}.nc")
        (folder / "job.toml").write_text(field.replace('["air.nc"]', f'[["air.nc", "{method}.nc"]]') + key + JOB)
        got = cluster.trace(folder / "job.toml")
        masses = [float(row["mass"]) for row in rows(got.stdout)] if got.returncode == 0 else []
        return (-np.diff(np.log(masses)) / 3.6e-3).round(1).tolist(), got

    right, got = millimetres("sum", "mm", 24)
    if right != [24, 0, 0]:
        verdict(2, f"the control gives {right}: {said(got)}")
    fallen, got = millimetres("mean", "mm h-1", 1)
    if not fallen and 'time_coordinate = "time"' in got.stderr:
        fallen, got = millimetres("mean", "mm h-1", 1, 'time_coordinate = "time"\n')
        if fallen and fallen != right:
            verdict(1, f"with the refusal's advice, the days have {fallen} mm, for {right}")
verdict(0, "the advice is gone, or gives the right rain")
