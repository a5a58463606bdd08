"""A mesh of rings goes round a small hole, which the check of a region does not find. Seeds are kept out of that hole when they are
first drawn. But those that fall under the ground are drawn again without that care. Some then start off the grid, and end at once as
`left_domain`, in still air, so that their share of the release's mass vanishes. Over a flat ground none does.

Promises: P85, P103 (a `region` is filled only between the ground and the top level, of which the hole has neither).
Cause: src/physics/seeds/placing.cpp, Placer::fit(), calls draw() where Placer::place() calls draw_on_grid().
"""

from paths_lib import *

HOLE, COUNT = 130.0, 200_000


def rings(hill):
    """In metres. The ground rises to `hill` between 1.5 and 2 km from the centre."""
    radius, angle = np.meshgrid(
        [HOLE, 500, 1000, 1500, 2000, 5000, 10000, 16000], np.radians(np.arange(0, 361, 10.0)), indexing="ij"
    )
    data = xr.Dataset(coords={"time": xr.date_range("2020-01-01", periods=2), "lev": [1.0, 2.0, 3.0]})
    for name, values in (("x", radius * np.cos(angle)), ("y", radius * np.sin(angle))):
        data.coords[name] = (
            ("j", "i"),
            values.round(6),
            {"units": "m", "standard_name": f"projection_{name}_coordinate"},
        )
    ground = np.where(radius >= 2000, hill, 0.0)
    heights = np.broadcast_to(ground + np.array([10.0, 1000, 3000])[:, None, None], (2, 3, *ground.shape))
    data["ground"] = (("j", "i"), ground, {"units": "m"})
    for name, values, units in (("heights", heights, "m"), ("u", 0 * heights, "m/s"), ("v", 0 * heights, "m/s")):
        data[name] = (("time", "lev", "j", "i"), values, {"units": units})
    return data


def seeded(hill):
    field = {"wind": ["u", "v"], "wind_along": "east and north", "level_heights": "heights", "ground_height": "ground"}
    release = {"name": "valley", "region": [[-9900, 10100], [-9900, 10100], [50, 100]], "count": COUNT}
    job = job_file(rings(hill), field=field, release=[release], time={"runtime": "20min", "step": "10min"})
    run(job, "-o", job + ".nc")
    result = tw.open_dataset(job + ".nc")
    inside = int((np.hypot(result.x[:, 0], result.y[:, 0]) < 0.99 * HOLE).sum())
    lost = int((result.status != 1).sum())
    return (
        f"of {COUNT} particles, {inside} start in the hole, and {lost} end early in still air"
        if inside or lost
        else None
    )


judge({"a flat ground": lambda: seeded(0.0)}, {"a valley": lambda: seeded(500.0)})
