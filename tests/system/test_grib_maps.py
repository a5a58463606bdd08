"""GRIB on Lambert, polar stereographic and rotated grids. PROJ places the points, and ecCodes agrees where it can."""

import eccodes
import numpy as np
import pyproj
import pytest
import ring_files as rings
import tidewright as tw
import xarray as xr
from ring_files import RADIUS, set_keys, unit

SPHERES = {1: "+R=6367470", 2: "+R=6371229"}
COLUMNS, ROWS = 221, 200


def lambert(meridian, first, second):
    keys = {"LoVInDegrees": meridian, "Latin1InDegrees": first, "Latin2InDegrees": second}
    keys |= {"gridType": "lambert", "projectionCentreFlag": 128 * (first < 0)}
    return f"+proj=lcc +lon_0={meridian} +lat_0={first} +lat_1={first} +lat_2={second}", keys, first


def polar(meridian, parallel):
    keys = {"gridType": "polar_stereographic", "orientationOfTheGridInDegrees": meridian}
    keys |= {"projectionCentreFlag": 128 * (parallel < 0)}
    return f"+proj=stere +lon_0={meridian} +lat_0={90 * np.sign(parallel)} +lat_ts={parallel}", keys, parallel


def rotated(lon, lat):
    keys = {"gridType": "rotated_ll", "longitudeOfSouthernPoleInDegrees": lon, "latitudeOfSouthernPoleInDegrees": lat}
    return f"+proj=ob_tran +o_proj=eqc +o_lat_p={-lat} +lon_0={lon}", keys, None


class Grid:
    """It is about 2,500 km across, around the projection's origin. `ways` are the directions of its scanning."""

    def __init__(self, kind, edition=2, ways=(1, 1), by_columns=False, earth=None, shift=0):
        text, keys, measured_at = kind
        is_map, self.is_oblate = measured_at is not None, earth is not None
        self.proj = pyproj.Proj(f"{text} {earth or SPHERES[edition] if is_map else f'+R={180 / np.pi}'}")
        self.step = 12_500 if is_map else 0.125
        corner = -np.multiply(ways, [COLUMNS / 2 - 0.1 - shift, ROWS / 2 - 0.2]) * self.step
        first = np.round(self.proj(*corner, inverse=True), 3) if is_map else corner
        corner = self.proj(*first) if is_map else corner
        x, y = (corner[a] + ways[a] * self.step * np.arange(count) for a, count in enumerate([COLUMNS, ROWS]))
        self.x, self.y = map(np.ravel, np.meshgrid(x, y, indexing="ij" if by_columns else "xy"))
        self.lon, self.lat = self.proj(self.x, self.y, inverse=True)

        self.message = eccodes.codes_grib_new_from_samples(f"regular_ll_pl_grib{edition}")
        keys = {"gridType": keys["gridType"]} | keys | {"Ni": COLUMNS, "Nj": ROWS}
        keys |= {"scanningMode": 128 * (ways[0] < 0) + 64 * (ways[1] > 0) + 32 * by_columns}
        keys |= {"longitudeOfFirstGridPointInDegrees": first[0] % 360, "latitudeOfFirstGridPointInDegrees": first[1]}
        if is_map:
            keys |= {"DxInMetres": self.step, "DyInMetres": self.step}
        else:
            keys |= {"longitudeOfLastGridPointInDegrees": x[-1] % 360, "latitudeOfLastGridPointInDegrees": y[-1]}
            keys |= {f"{axis}DirectionIncrementInDegrees": self.step for axis in "ij"}
        if edition == 2:
            keys |= {"numberOfDataPoints": self.x.size, "shapeOfTheEarth": 5 if earth else 6}
            keys |= {"LaDInDegrees": measured_at} if is_map else {}
        set_keys(self.message, **keys, values=self.lat)
        self.message = eccodes.codes_new_from_message(eccodes.codes_get_message(self.message))

    def winds(self, along_grid):
        winds = rings.rotation(self.lon, self.lat)
        if along_grid and self.is_oblate:
            turn = np.radians(self.proj.get_factors(self.lon, self.lat).meridian_convergence)
            turned = (winds["u"] + 1j * winds["v"]) * np.exp(1j * turn)
            winds["u"], winds["v"] = turned.real.copy(), turned.imag.copy()
        elif along_grid:
            ways = []
            for dx, dy in 1e-3 * self.step * np.eye(2):
                ahead, behind = (unit(*self.proj(self.x + s * dx, self.y + s * dy, inverse=True)) for s in (1, -1))
                ways.append((ahead - behind) / np.linalg.norm(ahead - behind, axis=1, keepdims=True))
            up = unit(self.lon, self.lat)
            parts = np.linalg.solve(np.stack([*ways, up], -1), np.cross(rings.SPIN, up)[..., None])
            winds["u"], winds["v"], _ = parts[..., 0].T.copy()
        return winds

    def point_by_point(self, along_grid):
        """As a Dataset that has each point's place, and no projection."""
        order = np.lexsort([self.x, self.y]).reshape(ROWS, COLUMNS)
        places = {
            "lon": ("cell", self.lon, {"units": "degrees_east"}),
            "lat": ("cell", self.lat, {"units": "degrees_north"}),
        }
        return rings.dataset(self.winds(along_grid)).assign_coords(places).isel(cell=xr.Variable(["y", "x"], order))

    def write(self, path, along_grid, names="uvw", **keys):
        chosen = {name: self.winds(along_grid)[name] for name in names}
        flags = eccodes.codes_get(self.message, "resolutionAndComponentFlags") & ~8 | 8 * along_grid
        return rings.write_values(path, self.message, chosen, resolutionAndComponentFlags=flags, **keys)

    def trace(self, field, **keys):
        lon, lat = self.proj(*np.random.default_rng(1).uniform(-24, 24, (2, 50)) * self.step, inverse=True)
        seeds = {"x": lon, "y": lat, "z": 500.0}
        return tw.trace(tw.rk4, field, seeds, runtime="6h", step="10s", progress=False, **keys)


GRIDS = {
    "hrrr": (lambert(262.5, 38.5, 38.5), {}),
    "secant, in grib 1": (lambert(10, 30, 60), {"edition": 1}),
    "on an ellipsoid, over the date line": (lambert(179, 45, 55), {"earth": "+ellps=WGS84"}),
    "southern, from the north": (lambert(135, -20, -40), {"ways": (1, -1)}),
    "westward, by columns": (lambert(15, 63, 63), {"ways": (-1, 1), "by_columns": True}),
    "arctic": (polar(249, 60), {}),
    "true at the pole": (polar(20, 90), {}),
    "arctic, in grib 1": (polar(100, 60), {"edition": 1}),
    "antarctic": (polar(100, -60), {}),
    "antarctic, on an ellipsoid": (polar(0, -71), {"earth": "+ellps=WGS84", "ways": (1, -1)}),
    "cosmo": (rotated(10, -40), {}),
    "rotated over the pole, in grib 1": (rotated(-115, -2), {"edition": 1, "ways": (1, -1)}),
}


@pytest.mark.parametrize("name", GRIDS)
def test_a_rotation_with_the_winds_either_way(tmp_path, name):
    kind, options = GRIDS[name]
    grid = Grid(kind, **options)
    if "ways" not in options:
        assert RADIUS * abs(unit(*rings.points_of(grid.message)) - unit(grid.lon, grid.lat)).max() < 5
    for along_grid in False, True:
        path = grid.trace(grid.write(tmp_path / f"{along_grid}.grib", along_grid))
        lon, lat, z = path.lon.values, path.lat.values, path.z.values
        plain = grid.trace(grid.point_by_point(along_grid), wind_along="grid" if along_grid else "east and north")
        assert RADIUS * abs(unit(lon, lat) - unit(plain.lon.values, plain.lat.values)).max() < 1
        # After 850 km. A mesh's directions jump a little from cell to cell, so near a pole this needs short steps.
        errors = unit(lon[:, -1], lat[:, -1]) - rings.rotated(lon[:, 0], lat[:, 0], 21600)
        assert RADIUS * np.linalg.norm(errors, axis=1).max() < (60 if along_grid else 25)
        np.testing.assert_allclose(z[:, -1], 500 + 216 * rings.OMEGA, atol=1e-3)


def test_nceps_grid_212_in_grib_1_has_its_published_corners(tmp_path):
    message = eccodes.codes_grib_new_from_samples("regular_ll_pl_grib1")
    keys = {"centre": 7, "table2Version": 2, "gridType": "lambert"} | lambert(265, 25, 25)[1]
    keys |= {"Ni": 185, "Nj": 129, "DxInMetres": 40635, "DyInMetres": 40635, "scanningMode": 64}
    keys |= {"longitudeOfFirstGridPointInDegrees": 226.541, "latitudeOfFirstGridPointInDegrees": 12.19}
    rows, columns = np.indices((129, 185), float).reshape(2, -1)
    set_keys(message, deleteLocalDefinition=1, **keys, values=rows)
    field = rings.write_values(tmp_path / "w.grib", message, {"u": columns, "v": rows})

    @tw.physics(column=0.0, row=0.0)
    def sample(p, field, dt):
        p.column, p.row = field.u(p), field.v(p)

    just_inside = [(-49.385 - 0.007, 57.290 - 0.003, 500), (-65.091 - 0.003, 14.335 + 0.004, 500)]
    got = tw.trace(sample, field, just_inside, runtime="1h", step="1h", progress=False).isel(obs=-1)
    np.testing.assert_allclose([got.column, got.row], [[184, 184], [128, 0]], atol=0.02)


def test_a_cluster_has_the_same_bits(tmp_path, cluster):
    for name in "arctic", "cosmo":
        grid = Grid(GRIDS[name][0])
        field = grid.write(tmp_path / f"{name}.grib", True)
        alone, shared = grid.trace(field), grid.trace(field, cluster=cluster.file)
        assert np.array_equal([alone.lon, alone.lat], [shared.lon, shared.lat])


@pytest.mark.parametrize(
    ("name", "keys", "complaint"),
    [
        ("hrrr", {"LaDInDegrees": 60}, "LaD is not a standard parallel"),
        ("hrrr", {"shapeOfTheEarth": 1, "scaledValueOfRadiusOfSphericalEarth": 0}, "size of the Earth"),
        ("hrrr", {"projectionCentreFlag": 64}, "bipolar"),
        ("hrrr", {"latitudeOfSouthernPoleInDegrees": -30}, "oblique"),
        ("hrrr", {"scanningMode": 64 + 8}, "is staggered"),
        ("hrrr", {"scanningMode": 64 + 16}, "rows run both ways"),
        ("hrrr", {"projectionCentreFlag": 128}, "parallels in the north"),
        ("arctic", {"projectionCentreFlag": 1}, "unknown projectionCentreFlag"),
        ("arctic, in grib 1", {"projectionCentreFlag": 128}, "southern one in GRIB 1"),
        ("arctic, in grib 1", {"projectionCentreFlag": 1}, "southern one in GRIB 1"),
        ("arctic", {"LaDInDegrees": -60}, "measured in the south"),
        ("cosmo", {"angleOfRotationInDegrees": 10.0}, "turned about its own pole"),
    ],
)
def test_a_grid_that_is_in_doubt(tmp_path, name, keys, complaint):
    grid = Grid(GRIDS[name][0], **GRIDS[name][1])
    with pytest.raises(tw.BadInput, match=complaint):
        grid.trace(grid.write(tmp_path / "w.grib", True, **keys), wind=["u", "v"])


def test_winds_that_do_not_belong_together(tmp_path):
    grid, both = Grid(rotated(10, -40)), str(tmp_path / "*.grib")
    grid.write(tmp_path / "u.grib", True, "u")
    for other, along_grid, complaint in (
        (grid, False, "wind_along"),
        (Grid(rotated(10, -41)), True, "the grids disagree"),
        (Grid(rotated(10, -40), shift=0.5), True, "staggered"),
    ):
        other.write(tmp_path / "v.grib", along_grid, "v")
        with pytest.raises(tw.BadInput, match=complaint):
            grid.trace(both)
    with pytest.raises(tw.BadInput, match="GRIB gives its projection"):
        grid.trace(both, projection="ignore")
