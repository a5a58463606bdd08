"""`submit` refuses three hours of `rk4` on a folder with ERA5's 85 years of hourly winds, in daily files. 0.16.0 traces them.

Promises: P460, P264, and docs/reading.md: a short run keeps only the files near it, "so a long archive fits into the job".
The refusal advises to split the job by member or by grid, which cannot help. The control's pattern has only the first 10,000 days.

Cause: leave_out_distant_files (src/dataset/excerpt.cpp) keeps every time of the archive, at 8 bytes each, and read_files
(src/job/job_file.cpp) adds up to 3 MiB of names whatever room is left. So the job passes 6 MiB, as it did in link-12.
"""

from mirror_lib import *

DAYS = 31_046


def story(folder):
    marks = np.arange(24) + 0.25
    with netCDF4.Dataset(folder / "one.nc", "w", format="NETCDF3_64BIT_OFFSET") as data:
        for axis, units, values in (
            ("time", "hours since 1940-01-01", marks),
            ("lat", "degrees_north", [0.0, 30]),
            ("lon", "degrees_east", [0.0, 30]),
        ):
            data.createDimension(axis, len(values))
            variable = data.createVariable(axis, "f8", (axis,))
            variable.units, variable[:] = units, values
        for part in "uv":
            variable = data.createVariable(part, "f4", ("time", "lat", "lon"))
            variable.units, variable[:] = "m/s", 3
    model = (folder / "one.nc").read_bytes()
    (folder / "wind").mkdir()
    for day in range(DAYS):
        hours = (np.arange(24) + 24 * day).astype(">f8").tobytes()
        (folder / f"wind/era5_pl_{day:05}.nc").write_bytes(model.replace(marks.astype(">f8").tobytes(), hours))
    lab = Lab(folder, etcd=(0,)).start(range(2)).settle()
    say("control")
    wanted = need(outcome(lab, lab.submit(job_on(folder, "wind/era5_pl_0*.nc")))["digest"], "the control is not done")
    say("with the trigger")
    submitted = lab.call("submit", job_on(folder, "wind/*.nc"))
    if submitted.returncode:
        return f"submit: {brief(submitted)}"
    if outcome(lab, submitted.stdout.strip())["digest"] != wanted:
        return "the job does not have the control's digest"


run(story)
