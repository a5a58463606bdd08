"""A NEMO-like tripolar C-grid has water at the ends of its fold, where its cells shrink to a point. The sea turns as a solid body, at under
2 m/s. In one step of an hour, at most 7 km, some particles near there leap hundreds or thousands of km, and the job ends without a word.
Real ORCA grids have land there, as the control does.

Promises: P104, P326 ("however long the step"). Refusing such a mesh would do.
Cause: src/field/grids/c_step.cpp, Step::in_index_space(). A stage that lands where a cell's area tends to 0 gets a slope of very many cells,
and that is carried into cells that are far larger. Step::take() distrusts index space only near a geographic pole.
"""

from user_lib import job_file, judge, np, pd, run, saved, tw, xr

RADIUS = 6371229.0
SPIN = np.array([0.6, -0.48, 0.64]) * 1.8 / RADIUS
HOUR = 3600


def point(i, j):
    """Ellipses round the North Pole, which close up along row 40."""
    plane = 0.35 * np.cosh((40 - j + 1j * (i + 0.5)) * 2 * np.pi / 240)
    return np.stack([2 * plane.real, 2 * plane.imag, 1 - abs(plane) ** 2], -1) / (1 + abs(plane) ** 2)[..., None]


def degrees(points):
    return np.degrees(np.arctan2(points[..., 1], points[..., 0])), np.degrees(np.arcsin(points[..., 2]))


def labels(names, points):
    return {
        name: (("y", "x"), values, {"units": units})
        for name, values, units in zip(names, degrees(points), ("degrees_east", "degrees_north"), strict=True)
    }


def leaps(has_land):
    i, j = np.meshgrid(np.arange(242.0), np.arange(41.0))
    corners, files = point(i, j), []
    for name, di, dj, sign in (("uo", 0, -1, 1), ("vo", -1, 0, -1)):
        side = corners - point(i + di, j + dj)
        current = sign * RADIUS * (side @ SPIN) / np.maximum(np.linalg.norm(side, axis=-1), 1e-9)
        if has_land:
            current[(abs((i + di / 2 + 60.5) % 120 - 60) <= 2.5) & (j + dj / 2 >= 37)] = np.nan
        where = labels(("nav_lon", "nav_lat"), point(i + di / 2, j + dj / 2))
        files.append(saved(xr.Dataset({name: (("y", "x"), current, {"units": "m/s"})}, where), ".nc"))
    random = np.random.default_rng(0)
    starts = point(random.uniform(114, 125, 20000), random.uniform(35, 40, 20000))
    seeds = saved(pd.DataFrame(dict(zip(("lon", "lat"), degrees(starts), strict=True))).to_csv(index=False), ".csv")
    field = {"files": [files], "mesh": saved(xr.Dataset(labels(("glamf", "gphif"), corners)), ".nc")}
    run(
        job_file(files[0], field=field, time={"runtime": HOUR, "step": HOUR}, particles={"file": seeds}),
        "-o",
        out := f"{has_land}.nc",
    )
    result = tw.open_dataset(out).load()
    lon, lat = np.radians(result.lon.values[:, 1]), np.radians(result.lat.values[:, 1])
    km = (
        np.linalg.norm(
            np.stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)], -1) - starts, axis=-1
        )
        * RADIUS
        / 1000
    )
    far = km > 10 * 1.8 * HOUR / 1000
    return (
        f"{far.sum()} of 20000 leap up to {km.max():.0f} km in an hour; {(result.status.values[far] == 1).sum()} say reached_end"
        if far.any()
        else None
    )


judge({"land at the fold's ends": lambda: leaps(True)}, {"water there": lambda: leaps(False)})
