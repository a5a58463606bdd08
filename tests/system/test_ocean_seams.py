"""Where a mesh meets itself, or a pole: its points may be rough, blank or lacking there, and no path may show it."""

import numpy as np
import pytest
import xarray as xr
from harness import Reference
from ocean_files import (
    RADIUS,
    SPIN,
    a_grid,
    degrees,
    error_km,
    mitgcm,
    roms,
    saved,
    seeds_through,
    tripolar,
    turned,
    vectors,
    write_job,
    write_nemo,
)
from test_ocean import A_GRID_KM, C_GRID_KM, OVER_FOLD, OVER_POLE, axis, refused
from test_ocean_files import edit
from test_ocean_maps import CELL_KM, SPHERE, STEREOGRAPHIC, stereographic
from wind_files import traced

ROUGH_KM = 30  # a grid that is rough throughout, and has no repeats, errs by 24
AT_FOLD = seeds_through(tripolar, (25, 95), (38, 42), 200)
# The row of the last points, and whether they are an A-grid's or the corners of a C-grid's cells.
FOLDS = [(grid, last_row) for grid in "AC" for last_row in (0, 0.5, 1)]


def write_fold(folder, grid, last_row):
    """Returns the field, and the file and the names of its points."""
    if grid == "A":
        return saved(folder, a_grid(lambda i, j: tripolar(i, j + last_row), 240, 41, False)), folder / "sea.nc", ("lon", "lat")
    return write_nemo(folder, tripolar, 240, 41, last_row), folder / "mesh.nc", ("glamf", "gphif")


@pytest.mark.parametrize(("grid", "last_row"), FOLDS)
def test_rough_points_at_a_fold(tmp_path, grid, last_row):
    """They are off by some hundredths of a cell, as those of a fine mesh are if they are packed."""

    def roughen(mesh):
        random = np.random.default_rng(3)
        points = vectors(mesh[lon].values[-3:], mesh[lat].values[-3:])
        cell = np.linalg.norm(points[1] - points[0], axis=-1, keepdims=True)
        mesh[lon].values[-3:], mesh[lat].values[-3:] = degrees(points + 0.05 * cell * random.uniform(-1, 1, points.shape))

    field, file, (lon, lat) = write_fold(tmp_path, grid, last_row)
    edit(file, roughen)
    assert error_km(tmp_path, field, AT_FOLD) < 6 * C_GRID_KM


@pytest.mark.parametrize("blank", [0, np.nan])
@pytest.mark.parametrize("half", [np.s_[:120], np.s_[120:]])
@pytest.mark.parametrize(("grid", "last_row"), FOLDS)
def test_half_of_the_points_at_a_fold_are_blank(tmp_path, grid, last_row, half, blank):
    def blanked(mesh):
        for name in names:
            mesh[name].values[-1, half] = blank

    field, file, names = write_fold(tmp_path, grid, last_row)
    edit(file, blanked)
    assert error_km(tmp_path, field, AT_FOLD) < 2 * C_GRID_KM


def ring(i, j):
    """40 columns outward from a point, and 120 rows round it."""
    return turned(vectors(3 * j, 80 - i / 2), [0.9, 0.3, 0])


OVER_SEAM = seeds_through(ring, (16, 24), (-4, 4))


@pytest.mark.parametrize("layout", ["A", "nemo", "roms", "mitgcm"])
def test_a_seam_along_y_that_lacks_its_last_cells(tmp_path, start_cluster, layout):
    if layout == "nemo":
        field = write_nemo(tmp_path, ring, 40, 120)
    else:
        field = saved(tmp_path, a_grid(ring, 40, 120, True) if layout == "A" else {"roms": roms, "mitgcm": mitgcm}[layout](ring, 40, 120))
    assert error_km(tmp_path, field, OVER_SEAM) < 3 * C_GRID_KM
    if layout == "nemo":
        cluster, job = start_cluster(2), tmp_path / "job.toml"
        assert cluster.wait(cluster.submit(job, "--set", "tuning.brick=[13, 8]"))["digest"] == Reference(job).digest


def test_a_last_row_that_nearly_repeats_the_first_leaves_no_slit(tmp_path):
    sea = a_grid(lambda i, j: ring(i, np.minimum(j, 119.985)), 40, 121, True)
    sea.u[-1], sea.v[-1] = sea.u[0], sea.v[0]
    assert error_km(tmp_path, saved(tmp_path, sea), seeds_through(ring, (16, 24), (-1, 1), 200)) < 3 * C_GRID_KM


def write_changed(folder, grid, shape, columns, rows, change):
    """`change` gets the longitudes and latitudes of an A-grid with winds along it, or of a C-grid's corners."""
    if grid == "A":
        sea = a_grid(shape, columns, rows, True)
        change(sea.lon.values, sea.lat.values)
        return saved(folder, sea)
    field = write_nemo(folder, shape, columns, rows)
    edit(folder / "mesh.nc", lambda mesh: change(mesh.glamf.values, mesh.gphif.values))
    return field


@pytest.mark.parametrize("grid", "AC")
@pytest.mark.parametrize(("shape", "columns", "rows"), [(tripolar, 241, 41), (tripolar, 242, 41), (ring, 40, 121)])
def test_repeats_at_a_seam_may_be_rough(tmp_path, grid, shape, columns, rows):
    def roughen(lon, lat):
        points = vectors(lon, lat)
        cell = np.minimum(*[np.linalg.norm(np.gradient(points, axis=a), axis=-1, keepdims=True) for a in (0, 1)])
        lon[:], lat[:] = degrees(points + 0.05 * cell * np.random.default_rng(3).uniform(-1, 1, points.shape))

    seeds = seeds_through(ring, (16, 24), (-1, 1), 150) if shape is ring else AT_FOLD
    assert error_km(tmp_path, write_changed(tmp_path, grid, shape, columns, rows, roughen), seeds) < ROUGH_KM


def test_a_thin_last_cell_is_no_repeat(tmp_path):
    sea = a_grid(lambda i, j: ring(j, np.minimum(i, 119.8)), 121, 40, False)
    sea.u[:, :-1] = sea.v[:, :-1] = 0
    rows = traced(write_job(tmp_path, saved(tmp_path, sea), np.c_[degrees(ring(np.r_[20], np.r_[119.8]))]))
    assert np.abs(rows[-1, 2:4] - rows[0, 2:4]).max() > 0.01


def test_fine_cells_before_a_coarse_first_one_are_no_repeats(tmp_path):
    places = np.r_[np.arange(118), np.arange(1180, 1200) / 10]
    sea = a_grid(lambda i, j: ring(j, np.interp(i, np.arange(len(places)), places)), len(places), 40, False)
    sea.u[:, 1:] = sea.v[:, 1:] = 0
    rows = traced(write_job(tmp_path, saved(tmp_path, sea), np.c_[degrees(ring(np.r_[20], np.r_[0.1]))]))
    assert np.abs(rows[-1, 2:4] - rows[0, 2:4]).max() > 0.01


@pytest.mark.parametrize("grid", "AC")
@pytest.mark.parametrize(("rows", "halo"), [(122, [0, -1]), (121, [-1]), (121, [0])])
def test_a_seam_along_y_whose_halo_is_blank(tmp_path, start_cluster, grid, rows, halo):
    def blank(lon, lat):
        lon[halo] = lat[halo] = np.nan

    assert error_km(tmp_path, write_changed(tmp_path, grid, ring, 40, rows, blank), OVER_SEAM) < 3 * C_GRID_KM
    if (grid, rows) == ("C", 122):
        cluster, job = start_cluster(2), tmp_path / "job.toml"
        assert cluster.wait(cluster.submit(job, "--set", "tuning.brick=[13, 8]"))["digest"] == Reference(job).digest


def test_a_seam_along_y_whose_halo_has_no_currents(tmp_path):
    sea = a_grid(ring, 40, 122, True)
    sea.u[[0, -1]] = sea.v[[0, -1]] = 0
    assert error_km(tmp_path, saved(tmp_path, sea), OVER_SEAM) < 3 * C_GRID_KM


@pytest.mark.parametrize("blank", [np.s_[-1, np.r_[:45, 80:120]], np.s_[-4:, np.r_[:25, 95:120]], np.s_[-1, np.r_[120:160, 195:240]]])
def test_blank_points_leave_the_rest_of_an_open_fold_joined(tmp_path, blank):
    def blanked(lon, lat):
        lon[blank] = lat[blank] = np.nan

    field = write_changed(tmp_path, "A", lambda i, j: tripolar(i, j - 0.5), 240, 41, blanked)
    assert error_km(tmp_path, field, seeds_through(tripolar, (60, 65), (39.5, 40.5))) < 5 * A_GRID_KM


@pytest.mark.parametrize("columns", [240, 242])
def test_a_tripolar_grid_on_its_side_must_say_which_is_x(tmp_path, columns):
    sea = a_grid(tripolar, columns, 41, True).rename(x="i", y="j").isel(j=slice(None, None, -1)).transpose("i", "j")
    refused(tmp_path, saved(tmp_path, sea), "which dimension is x", seeds=OVER_FOLD)
    sea = sea.assign_coords(i=axis("i", range(columns), "1", axis="X"), j=axis("j", range(40, -1, -1), "1", axis="Y"))
    assert error_km(tmp_path, saved(tmp_path, sea), OVER_FOLD) < 5 * A_GRID_KM


@pytest.mark.parametrize("east", [0, 58, 180])
@pytest.mark.parametrize("kind", ["map", "rotated pole"])
def test_a_point_on_the_pole_that_has_no_longitude(tmp_path, start_cluster, kind, east):
    """Its wind is east and north as seen from some meridian, and the file does not say which."""
    if kind == "map":
        along = [(np.arange(count) - 40) * CELL_KM for count in (80, 70)]
        shape, mapping, units = lambda i, j: stereographic(1e3 * CELL_KM * (i - 40), 1e3 * CELL_KM * (j - 40)), STEREOGRAPHIC | SPHERE, "km"
    else:
        along, units = [np.arange(80) - 40, np.arange(70) - 30], "degrees"
        shape = lambda i, j: turned(vectors(i - 40, j - 30), [0, -np.radians(80), 0])
        mapping = {"grid_mapping_name": "rotated_latitude_longitude", "grid_north_pole_longitude": 180.0, "grid_north_pole_latitude": 10.0}
    sea = a_grid(shape, 80, 70, False).drop_vars(["lon", "lat"]).assign(crs=((), 0, mapping))
    sea = sea.assign_coords(x=axis("x", along[0], units, axis="X"), y=axis("y", along[1], units, axis="Y"))
    wind = RADIUS * np.cross(SPIN, [0, 0, 1])
    for name, way in (("u", vectors(east + 90, 0)), ("v", -vectors(east, 0))):
        sea[name][40, 40], sea[name].attrs["grid_mapping"] = wind @ way, "crs"
    assert error_km(tmp_path, saved(tmp_path, sea), OVER_POLE) < A_GRID_KM
    if east == 58:  # the pole's neighbours are in other bricks
        cluster, job = start_cluster(2), tmp_path / "job.toml"
        assert cluster.wait(cluster.submit(job, "--set", "tuning.brick=[8, 8]"))["digest"] == Reference(job).digest


@pytest.mark.parametrize("last_row", [0, 0.5, 1])
def test_a_pole_on_a_fold(tmp_path, last_row):
    """Each half of the fold may give it another longitude."""
    shape = lambda i, j: turned(tripolar(i - 0.5, j + last_row), [0, 0, 0.3])
    assert error_km(tmp_path, saved(tmp_path, a_grid(shape, 240, 41, False)), OVER_POLE) < 2 * A_GRID_KM


# Columns of a region that has both sides of the fold from column 35 to column 85.
CUTS = {"both ends": np.r_[15:225], "uneven": np.r_[3:205], "uneven the other way": np.r_[34:236], "both poles": np.r_[15:105, 134:224]}
IN_CUT = seeds_through(tripolar, (55, 65), (38, 42), 100)


def open_fold(along_grid=False):
    return a_grid(lambda i, j: tripolar(i, j + 0.5), 240, 40, along_grid)


@pytest.mark.parametrize("along_grid", [False, True])
@pytest.mark.parametrize("cut", CUTS)
def test_an_open_fold_in_a_region(tmp_path, start_cluster, cut, along_grid):
    whole = traced(write_job(tmp_path, field := saved(tmp_path, open_fold(along_grid)), IN_CUT))
    saved(tmp_path, open_fold(along_grid).isel(x=CUTS[cut], y=np.s_[12:]))
    job = write_job(tmp_path, field, IN_CUT, tuning={"brick": [13, 8]})
    for way in ([], ["--fast"]):
        np.testing.assert_allclose(traced(job, *way), whole, atol=1e-3)
    if cut == "uneven":
        cluster = start_cluster(2)
        assert cluster.wait(cluster.submit(job))["digest"] == Reference(job).digest


@pytest.mark.parametrize("order", ["yx", "xy"])
@pytest.mark.parametrize("step", [1, -1])
def test_a_region_may_have_its_fold_at_any_edge(tmp_path, order, step):
    sea = open_fold().isel(x=CUTS["uneven"], y=np.s_[::step]).transpose(*order).rename(x="p", y="q")
    assert error_km(tmp_path, saved(tmp_path, sea), IN_CUT) < 5 * A_GRID_KM


@pytest.mark.parametrize("cut", CUTS)
def test_a_region_that_lacks_the_row_on_its_fold_is_not_joined(tmp_path, cut):
    """As in ORCA2, the gap of two cells narrows towards a pole."""
    sea = a_grid(lambda i, j: tripolar(i, j + np.interp(abs(i - 119.5), [20, 30], [0.5, 0])), 240, 40, False)
    seeds = np.stack(degrees(tripolar(*np.meshgrid([55, 60, 65, 174, 179, 184], [38.5]))), -1)[0]
    whole = traced(job := write_job(tmp_path, saved(tmp_path, sea), seeds))
    assert len(whole) < 11 * len(seeds)  # some leave
    saved(tmp_path, sea.isel(x=CUTS[cut]))
    np.testing.assert_allclose(traced(job), whole, atol=1e-3)


def cut_files(folder, columns):
    for path in folder.glob("*.nc"):
        xr.load_dataset(path).isel(x=columns).to_netcdf(path)


def test_a_region_whose_fold_cannot_be_closed_is_refused(tmp_path):
    refused(tmp_path, saved(tmp_path, open_fold().roll(x=60, roll_coords=True).isel(x=np.s_[10:230])), "does not close along the fold", seeds=IN_CUT)
    field = write_nemo(tmp_path, tripolar, 240, 40, 0.5)
    cut_files(tmp_path, CUTS["uneven"])
    refused(tmp_path, field, "does not close along the fold", seeds=IN_CUT)


@pytest.mark.parametrize("flaw", ["empty copy", "blank points", "slit"])
@pytest.mark.parametrize("cut", ["uneven", "uneven the other way"])
@pytest.mark.parametrize(("grid", "last_row"), FOLDS)
def test_a_closed_fold_in_a_region(tmp_path, grid, last_row, cut, flaw):
    def spoil(file):
        for name in set(names if flaw != "empty copy" else "uv") & set(file.variables):
            if flaw == "slit":
                file[name].values[-1] += 0.02 * (file[name].values[-2] - file[name].values[-1]) * (name == names[1])
            elif name != "u" or grid == "A" or last_row > 0:  # or else u is short of the fold
                file[name].values[-1, 120:] = np.nan if flaw == "blank points" else 0

    field, _, names = write_fold(tmp_path, grid, last_row)
    for path in tmp_path.glob("*.nc"):
        edit(path, spoil)
    whole = traced(job := write_job(tmp_path, field, IN_CUT, tuning={"brick": [13, 8]}))
    cut_files(tmp_path, CUTS[cut])
    np.testing.assert_allclose(traced(job, "--fast"), whole, atol=0.02)  # either of two cells that overlap may be used


@pytest.mark.parametrize("last", [88, 89.5, 90])
def test_a_sector_round_a_pole_has_no_fold(tmp_path, last):
    shape = lambda i, j: vectors(i, j + last - 39)
    assert error_km(tmp_path, saved(tmp_path, mitgcm(shape, 300, 40)), seeds_through(shape, (100, 200), (12, 22))) < 2 * C_GRID_KM
