"""With one particle to each row, an inventory that emits all day releases everything at noon, and nothing warns.

The control has three particles to a row. A refusal or a warning would do.
"""

from noted_lib import *

ROWS = 200


def trial(folder, fault):
    air().to_netcdf(folder / "air.nc")
    (folder / "sources.csv").write_text(
        "name,lon,lat,height,mass\n" + "".join(f"s{n},{2 + n / 20},0,100,1\n" for n in range(ROWS))
    )
    release = {"file": "sources.csv", "count": 1 if fault else 3, "period": [START, "2020-01-02T00:00:00"]}
    said, result = reference(
        write_job(
            folder,
            field={"files": ["air.nc"], "surface_pressure": "sp"},
            time={"start": START, "runtime": "1d", "step": "10min", "record_every": "1h"},
            release=[release],
            physics={"name": "atmosphere", "parameters": STILL},
        )
    )
    if fault and (said.returncode == 2 or "warning" in said.stderr):
        return None
    need(result, brief(said))
    need(result.sizes["trajectory"] == ROWS * (1 if fault else 3), "the rows have other counts")
    released = result.time.isel(obs=0)  # in seconds since 1970
    early = (
        float(result.mass.max("obs").where(released <= np.datetime64("2020-01-01T08:00:00").astype(int)).sum()) / ROWS
    )
    if abs(early - 1 / 3) > 0.1:
        return f"{early:.0%} of the day's mass is released in its first third"


compare(trial)
