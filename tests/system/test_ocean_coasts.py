"""On a C-grid no step carries a particle into land or the sea floor, whatever the coast, the grid and the step."""

import numpy as np
import pytest
import xarray as xr
from harness import Reference, tidewright
from ocean_files import DAYS, RADIUS, at, current, degrees, displaced, lon_lat, patch, saved, tripolar, turned, vectors, write_job
from test_ocean import axis
from wind_files import traced

SCHEMES = ["rk4", "midpoint", "euler"]
STEP = 3600
YX = ("y", "x")


def near_pole(latitude):
    return lambda i, j: turned(vectors(i / 4 - 10, j / 4 - 5 + 0.8 * np.sin(i / 8)), [0, -np.radians(latitude), 0])


# The shape of the corners, their columns and rows, and the first row that is seeded.
SEAS = {
    "bent": (patch, 60, 50, 0),
    "fold through corners": (tripolar, 242, 41, 33),
    "fold through centres": (lambda i, j: tripolar(i, j + 0.5), 242, 41, 33),
    "over the pole": (displaced, 242, 100, 65),
    "south pole": (near_pole(-87), 81, 41, 0),
    "meridians that meet": (lambda i, j: vectors(5 * i, 70 + j), 74, 21, 12),
    "cells of 20 cm": (lambda i, j: vectors(170 + (i + j / 3) * 4e-6, 60 + j * 2e-6), 40, 40, 0),
}


def noise(points, seed, scale):
    """From -1 to 1, by the place alone, so that the cells which a seam or a fold repeats agree."""
    waves = np.random.default_rng(seed).normal(size=(3, 12)) / scale
    return np.sin(points @ waves + np.arange(12)).sum(-1) / 6


def write_sea(folder, shape, columns, rows, cells_a_step, has_walls=False):
    """NEMO's layout. Currents diverge at random, so they press particles onto every coast and into every corner.

    Walls are closed faces between the waters in which `wet` is 1 and 2.
    """
    corner, centre = at(shape, columns, rows), lambda di=0, dj=0: at(shape, columns, rows, di - 0.5, dj - 0.5)
    width = np.median(np.linalg.norm(centre(0, 1) - centre(), axis=-1))
    is_wet = lambda *to: noise(centre(*to), 1, width / 2) < 0.2
    body = lambda *to: is_wet(*to) * (1.0 + has_walls * (noise(centre(*to), 7, 2 * width) < 0))
    fields = {"wet": (YX, body())}
    for name, to, face in (("u", (1, 0), centre(0.5, 0)), ("v", (0, 1), centre(0, 0.5))):
        way = centre(*to) - centre()
        flow = np.stack([noise(face, seed, 3 * width) for seed in (2, 3, 4)], -1)
        speed = (flow * way).sum(-1) / (np.linalg.norm(way, axis=-1) + 1e-30) * cells_a_step * width * RADIUS / STEP
        fields[name] = current(YX, np.where(is_wet() & (body() == body(*to)), speed, np.nan))
    field = saved(folder, xr.Dataset(fields | lon_lat("glamf gphif", YX, corner)))
    return field | {"staggering": "nemo", "coordinates": ["glamf", "gphif"], "scalars": ["wet"]}, is_wet()


def counting(folder, scheme):
    (folder / "counts.py").write_text(
        "import tidewright as tw\n@tw.physics(ashore=0.0)\ndef counts(p, field, dt):\n"
        f"    p.ashore += 1 - field.scalar('wet', p)\n    tw.{scheme}(p, field, dt)\n"
    )
    return {"source": "counts.py"}


@pytest.mark.parametrize(("scheme", "cells_a_step"), [("rk4", 0.5), ("rk4", 4), ("midpoint", 1.5), ("euler", 1.5)])
@pytest.mark.parametrize("sea", SEAS)
def test_random_coasts(tmp_path, sea, scheme, cells_a_step):
    (shape, columns, rows, first_row), random = SEAS[sea], np.random.default_rng(5)
    field, wet = write_sea(tmp_path, shape, columns, rows, cells_a_step)
    j, i = random.permutation(np.argwhere(wet[first_row + 1 : -1, 1:-1]))[:300].T
    seeds = np.stack(degrees(shape(i + random.uniform(0.3, 0.7, 300), first_row + j + random.uniform(0.3, 0.7, 300))), -1)
    job = write_job(tmp_path, field, seeds, physics=counting(tmp_path, scheme), tuning={"brick": [13, 7]})
    rows = traced(job)
    assert len(rows) > 300 * DAYS / 2
    assert rows[:, 5].max() == 0
    np.testing.assert_array_equal(traced(job, "--fast"), rows)


@pytest.mark.parametrize(("scheme", "cells_a_step"), [("rk4", 4), ("euler", 1.5)])
@pytest.mark.parametrize("sea", list(SEAS)[1:6])
def test_random_walls_at_a_fold_and_near_a_pole(tmp_path, sea, scheme, cells_a_step):
    (shape, columns, rows, first_row), random = SEAS[sea], np.random.default_rng(5)
    field, wet = write_sea(tmp_path, shape, columns, rows, cells_a_step, has_walls=True)
    if "fold" in sea:  # whose halves need not agree to the last digit
        rough = xr.load_dataset(tmp_path / "sea.nc")
        rough.gphif.values += random.normal(0, 1e-4, rough.gphif.shape) * (np.arange(rows) == rows - 1)[:, None]
        saved(tmp_path, rough)
    j, i = random.permutation(np.argwhere(wet[first_row + 1 : -1, 1:-1]))[:1000].T
    seeds = np.stack(degrees(shape(i + 0.5, first_row + j + 0.5)), -1)
    (tmp_path / "jumps.py").write_text(
        "import tidewright as tw\n@tw.physics(jumps=0.0, body=0.0)\ndef jumps(p, field, dt):\n"
        "    body = field.scalar('wet', p)\n    if p.body > 0 and p.body != body:\n        p.jumps += 1\n"
        f"    p.body = body\n    tw.{scheme}(p, field, dt)\n"
    )
    rows = traced(job := write_job(tmp_path, field, seeds, physics={"source": "jumps.py"}, tuning={"brick": [13, 7]}))
    assert rows[:, 5].max() == 0
    np.testing.assert_array_equal(traced(job, "--fast"), rows)


def test_a_line_of_symmetry_over_the_pole_holds_nothing_up(tmp_path):
    """No water crosses the meridians of 0 and 180 degrees, so their faces are as good as closed."""
    east, north = np.arange(0, 360, 5), np.arange(60, 91, 2)
    u = np.outer(np.sin(np.radians(north[1:] - 1)), np.sin(np.radians(east))).round(12)
    v = np.outer(np.ones(len(north)), np.cos(np.radians(east + 2.5)))
    axes = [axis("Xp1", east, "degrees_east"), axis("X", east + 2.5, "degrees_east")]
    axes += [axis("Yp1", north, "degrees_north"), axis("Y", north[1:] - 1, "degrees_north")]
    sea = xr.Dataset({"u": current(("Y", "Xp1"), u), "v": current(("Yp1", "X"), v)}, {a[0]: a for a in axes})
    on, beside = traced(write_job(tmp_path, saved(tmp_path, sea), [[0, 87], [1e-3, 87]]))[DAYS :: DAYS + 1]
    assert abs(on[2]) > 179
    assert abs(on[3] - beside[3]) < 1e-3


@pytest.mark.parametrize("scheme", SCHEMES)
def test_an_open_surface_mirrors_no_particle_into_the_sea_floor(tmp_path, scheme):
    sides, levels = np.arange(4.0), np.arange(6.0)
    axes = [axis(name + "p1", sides, axis=name) for name in "XY"] + [axis(name, sides[1:] - 0.5, axis=name) for name in "XY"]
    axes += [axis("Zp1", levels, positive="down"), axis("Z", levels[1:] - 0.5, positive="down")]
    w = np.full((6, 3, 3), np.nan)
    w[0] = np.linspace(0.5, 9, 9).reshape(3, 3) / STEP  # all below the first layer is rock
    variables = {"u": current(("Z", "Y", "Xp1"), np.zeros((5, 3, 4))), "v": current(("Z", "Yp1", "X"), np.zeros((5, 4, 3)))}
    variables["w"] = current(("Zp1", "Y", "X"), w, positive="up")
    field = saved(tmp_path, xr.Dataset(variables, {a[0]: a for a in axes})) | {"wind": ["u", "v", "w"], "top_and_bottom": "reflect"}
    rows = traced(job := write_job(tmp_path, field, [[i + 0.5, j + 0.5, 0.4] for i, j in np.ndindex(3, 3)], physics={"name": scheme}))
    assert len(rows) == 9 * (DAYS + 1)
    assert ((rows[:, 4] >= 0) & (rows[:, 4] < 1)).all()
    np.testing.assert_array_equal(traced(job, "--fast"), rows)


@pytest.mark.parametrize("positive", ["up", "down"])
@pytest.mark.parametrize("scheme", SCHEMES)
def test_random_caves(tmp_path, start_cluster, scheme, positive):
    """Every step ends in the water, in the same body of it, and never on its floor or its roof."""
    random, n, sign = np.random.default_rng(6), 12, 1 if positive == "down" else -1
    wet, sides = random.random((n, n, n)) < 0.4, np.arange(n + 1.0)
    body = np.where(wet, np.arange(n**3).reshape(n, n, n) + 1, 0)
    variables = {}
    for _ in range(100):
        for a, shift in np.ndindex(3, 2):
            body = np.maximum(body, wet * np.roll(np.pad(body, 1), 2 * shift - 1, a)[1:-1, 1:-1, 1:-1])
    for a, (name, dims) in enumerate({"w": ("Zp1", "Y", "X"), "v": ("Z", "Yp1", "X"), "u": ("Z", "Y", "Xp1")}.items()):
        before, after = (np.pad(wet, [pad if k == a else (0, 0) for k in range(3)]) for pad in ((1, 0), (0, 1)))
        speeds = random.normal(size=(2, *before.shape)) * random.choice([0.3, 0.8, 3], before.shape) / STEP
        variables[name] = current(("time", *dims), np.where(before & after, speeds, np.nan))
    variables["w"][2]["positive"] = "up"
    axes = [axis(name + "p1", sides, axis=name) for name in "XY"] + [axis(name, sides[1:] - 0.5, axis=name) for name in "XY"]
    axes += [axis("Zp1", sign * (sides + 1), positive=positive), axis("Z", sign * (sides[1:] + 0.5), positive=positive)]
    axes += [axis("time", [0, DAYS], "days since 1970-01-01")]
    field = saved(tmp_path, xr.Dataset(variables, {a[0]: a for a in axes})) | {"wind": ["u", "v", "w"], "top_and_bottom": "leave"}
    cells = np.argwhere(wet)[::2]
    seeds = (cells[:, ::-1] + random.uniform(0.01, 0.99, cells.shape) + [0, 0, 1]) * [1, 1, sign]
    job = write_job(tmp_path, field, seeds, physics={"name": scheme}, tuning={"brick": [5, 5, 5]})
    rows = traced(job, "--set", 'time.record_every="1h"').reshape(len(seeds), 24 * DAYS + 1, -1)
    i, j = np.floor(rows[..., 2:4]).astype(int).T
    for k in (np.floor(sign * rows[..., 4]).T - 1, np.ceil(sign * rows[..., 4]).T - 2):
        assert (body[k.astype(int), j, i] * wet[k.astype(int), j, i] > 0).all()
    assert (body[np.floor(sign * rows[..., 4]).astype(int).T - 1, j, i] == body[tuple(cells.T)]).all()
    digest = Reference(job).digest
    assert Reference(job, "--fast").digest == digest
    if scheme == "rk4":
        cluster = start_cluster(2)
        assert cluster.wait(cluster.submit(job))["digest"] == digest


@pytest.mark.parametrize("scheme", SCHEMES)
def test_sliding_along_the_sea_floor(tmp_path, scheme):
    x, tops, rock = np.arange(0, 100e3, 1e3), np.arange(6.0), [np.nan] * 3
    layered = lambda values, *shape: np.broadcast_to(np.array(values)[:, None, None], (len(values), *shape))
    axes = [axis("Xp1", x, axis="X"), axis("X", x[1:] - 500, axis="X"), axis("Yp1", x[:3], axis="Y"), axis("Y", x[:2] + 500, axis="Y")]
    axes += [axis("Zp1", tops, positive="down"), axis("Z", tops[1:] - 0.5, positive="down")]
    variables = {
        "u": current(("Z", "Y", "Xp1"), layered([0.1] * 3 + rock[1:], 2, 100)),
        "v": current(("Z", "Yp1", "X"), np.zeros((5, 3, 99))),
        "w": current(("Zp1", "Y", "X"), layered([0, 0.7 / STEP, 0.7 / STEP, *rock], 2, 99), positive="down"),
    }
    field = saved(tmp_path, xr.Dataset(variables, {a[0]: a for a in axes})) | {"wind": ["u", "v", "w"]}
    ends = traced(write_job(tmp_path, field, [[5e3, 700, z] for z in np.linspace(1, 2.9, 20)], physics={"name": scheme}))[DAYS :: DAYS + 1]
    np.testing.assert_allclose(ends[:, 2], 5e3 + 8640 * DAYS, atol=0.1)
    assert (ends[:, 4] < 3).all()


@pytest.mark.parametrize("where", ["fold through corners", "fold through centres", 88, -88])
def test_sliding_keeps_its_speed_over_a_fold_and_near_a_pole(tmp_path, where):
    """The current along the coast is the same everywhere, so the path's length says whether a step was held up."""
    if isinstance(where, str):
        shape, columns, rows, _ = SEAS[where]
        i, _ = np.meshgrid(np.arange(columns), np.arange(rows))
        between = lambda place, low: 1.0 * (place > low) * (place < low + 8)
        u, v = between(i, 50) - between(i, 181), between(i - 0.5, 50) - between(i - 0.5, 181)
        seeds = shape(57.98, np.linspace(36, 39, 30))
    else:
        shape, columns, rows = near_pole(where), 81, 41
        _, j = np.meshgrid(np.arange(columns), np.arange(rows))
        u, v, seeds = 1.0 * (j <= 20), 1.0 * (j < 20), shape(np.linspace(10, 40, 30), 19.9)
    sea = xr.Dataset({"u": current(YX, u), "v": current(YX, v)} | lon_lat("glamf gphif", YX, at(shape, columns, rows)))
    job = write_job(tmp_path, saved(tmp_path, sea) | {"staggering": "nemo", "coordinates": ["glamf", "gphif"]}, np.stack(degrees(seeds), -1))
    tidewright("reference", job, "--set", 'time.record_every="1h"', "-o", tmp_path / "out.nc")
    out = xr.load_dataset(tmp_path / "out.nc")
    metres = np.linalg.norm(np.diff(vectors(out.lon.values, out.lat.values), axis=1), axis=-1) * RADIUS
    np.testing.assert_allclose(metres[:, 48:], STEP, rtol=0.1)
