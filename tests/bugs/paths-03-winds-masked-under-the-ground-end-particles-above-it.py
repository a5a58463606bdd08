"""Pressure levels are traced by their geopotential heights, over a `ground_height`. The winds are missing under the ground, and the
heights go on below it. Every particle between the ground and the first level above it ends at once as `missing_data`.
levels.md says: "A missing value on an underground pressure level is replaced by the lowest value above it." That holds for the same
winds with `surface_pressure`, and with `level_heights` if the heights are masked too, so a file with more data loses its particles.

Promise: P103 (levels.md, "The ground").
Cause: src/field/heights.cpp, sample(), has nothing like Sampler::blend_above_ground(). It passes over a buried level only if its height is missing.
"""

from paths_lib import *

SCALE = 8000.0  # metres; the ground is at 950 hPa


def travelled(field, masked):
    data = wind([1000, 925, 850, 700, 500, 200], {"units": "hPa"})
    flat = 0 * data.u.isel(lev=0, drop=True)
    data["zg"] = (0 * data.u + SCALE * np.log(1000 / data.lev)).assign_attrs(
        units="m", standard_name="geopotential_height"
    )
    data["orog"] = (flat + SCALE * np.log(1000 / 950)).assign_attrs(units="m", standard_name="surface_altitude")
    data["sp"] = (flat + 95000).assign_attrs(units="Pa")
    for name in masked:
        data[name] = data[name].where(data.lev < 950)
    job = job_file(
        data,
        field={"wind": ["u", "v"]} | field,
        particles={"count": 100, "region": [[5, 6], [0, 0]], "height": [10, 150]},
    )
    run(job, "-o", job + ".nc")
    result = tw.open_dataset(job + ".nc")
    if lost := int((result.status != 1).sum()):
        return f"{lost} of 100 particles, 10 to 150 m above the ground, end early, with the status {int(result.status.max())}"
    return differs("km travelled", float((result.lon[:, -1] - result.lon[:, 0]).mean()) * DEGREE / 1000, 86.4, 0.1)


BY_HEIGHTS = {"level_heights": "zg", "ground_height": "orog"}
judge(
    {
        "by pressure": lambda: travelled({"surface_pressure": "sp"}, ["u", "v"]),
        "by heights that are masked too": lambda: travelled(BY_HEIGHTS, ["u", "v", "zg"]),
    },
    {"by whole heights": lambda: travelled(BY_HEIGHTS, ["u", "v"])},
    may_refuse=False,
)
