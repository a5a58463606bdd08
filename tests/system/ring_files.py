"""Winds on ring grids, whose geometry is healpy's or ecCodes's and never our own, and a flow with a closed form."""

import itertools

import eccodes
import healpy
import numpy as np
import xarray as xr
from scipy.spatial.transform import Rotation

RADIUS = 6_371_229
HOURS, LEVELS = [0, 6, 12], [850, 500, 300]
SPIN = np.array([30.0, -22, 14])  # m/s, about an axis that is neither a pole nor the corner of a face
OMEGA = 0.25
UNITS = {"u": "m/s", "v": "m/s", "w": "Pa/s", "t": "K"}


def unit(lon, lat):
    x, y = np.radians(lon), np.radians(lat)
    return np.stack([np.cos(y) * np.cos(x), np.cos(y) * np.sin(x), np.sin(y)], -1)


def rotation(lon, lat):
    flow, east = np.cross(SPIN, unit(lon, lat)), unit(lon + 90, 0 * lat)
    u, v = (flow * east).sum(-1), (flow * np.cross(unit(lon, lat), east)).sum(-1)
    return {"u": u, "v": v, "w": OMEGA + 0 * u}


def rotated(lon, lat, seconds):
    return Rotation.from_rotvec(SPIN * seconds / RADIUS).apply(unit(lon, lat))


def noise(lon, lat):
    """It goes by place, and not by the order of the cells. Every format holds these values exactly."""
    rank = np.argsort(np.lexsort([np.round(lon, 5) % 360, np.round(lat, 5)]))
    u, v, w, t = np.random.default_rng(3).integers(-128, 128, (4, len(lon)))[:, rank] / 8
    return {"u": u + 8, "v": v, "w": w / 64, "t": t + 256}


def hard_places():
    """The poles, the seams, the corners of HEALPix's faces, and some anywhere."""
    places = list(itertools.product([0, 31, 135, 180, 301], [-90, -89.9, -88.7, -85, 85, 88.7, 89.9, 90]))
    places += itertools.product(range(0, 360, 45), np.degrees(np.arcsin([-2 / 3, 0, 2 / 3])))
    places += itertools.product([-0.1, 0.1, 179.9, 180.1], [-65, -20, 20, 65])
    random = np.random.default_rng(5)
    places += zip(random.uniform(0, 360, 60), np.degrees(np.arcsin(random.uniform(-1, 1, 60))), strict=True)
    lon, lat = np.transpose(places)
    return {"x": lon, "y": lat, "z": 500.0}


def dataset(values, cell="cell", **attributes):
    def everywhere(sheet):
        return np.tile(sheet.astype("f4"), (len(HOURS), len(LEVELS), 1))

    axes = {"time": ("time", HOURS, {"units": "hours since 2020-01-01"}), "level": ("level", LEVELS, {"units": "hPa"})}
    return xr.Dataset(
        {
            name: ((*axes, cell), everywhere(sheet), {"units": UNITS[name]} | attributes)
            for name, sheet in values.items()
        },
        axes,
    )


def healpix_points(nside, order):
    return healpy.pix2ang(nside, np.arange(12 * nside**2), nest=order == "nested", lonlat=True)


def healpix(nside, order="nested", flow=noise, **mapping):
    """With no `mapping`, it is described as CF says."""
    mapping = mapping or {"refinement_level": int(np.log2(nside)), "indexing_scheme": order}
    data = dataset(flow(*healpix_points(nside, order)), grid_mapping="crs")
    return data.assign_coords(crs=((), 0, {"grid_mapping_name": "healpix"} | mapping))


def _message(sample, points, **keys):
    message = eccodes.codes_grib_new_from_samples(sample)
    set_keys(message, **keys, **({"numberOfDataPoints": points} if sample.endswith("2") else {}))
    eccodes.codes_set_values(message, np.arange(float(points)))
    return message


def set_keys(message, **keys):
    for key, value in keys.items():
        (eccodes.codes_set_array if np.ndim(value) else eccodes.codes_set)(message, key, value)


def healpix_message(nside, order="nested"):
    keys = {"tablesVersion": 32, "gridType": "healpix", "Nside": nside, "orderingConvention": order}
    return _message("regular_ll_pl_grib2", 12 * nside**2, **keys, longitudeOfFirstGridPointInDegrees=45)


def gaussian_message(name, edition=2):
    """Such as "N32", or "O32" for the octahedral one."""
    half = int(name[1:])
    sample = f"reduced_gg_pl_{half}_grib{edition}"
    if name[0] == "N":
        return eccodes.codes_grib_new_from_samples(sample)
    lengths = 20 + 4 * np.r_[:half, half - 1 : -1 : -1]
    return _message(sample, int(lengths.sum()), pl=lengths, longitudeOfLastGridPointInDegrees=360 - 360 / lengths.max())


def points_of(message):
    return eccodes.codes_get_array(message, "longitudes"), eccodes.codes_get_array(message, "latitudes")


def write_grib(path, grid, flow=noise, **keys):
    return write_values(path, grid, flow(*points_of(grid)), **keys)


def write_values(path, grid, fields, packing="grid_simple", levels=LEVELS, **keys):
    """The `keys` are set last, so they may make nonsense of it. NaN goes into a bitmap."""
    with path.open("wb") as file:
        for name, values in fields.items():
            message = eccodes.codes_clone(grid)
            set_keys(message, shortName=name, dataDate=20200101, bitmapPresent=int(np.isnan(values).any()))
            set_keys(message, bitsPerValue=24, values=np.nan_to_num(values, nan=9999), packingType=packing, **keys)
            for hour, level in itertools.product(HOURS, levels):
                set_keys(message, dataTime=100 * hour, level=level)
                eccodes.codes_write(message, file)
            eccodes.codes_release(message)
    return path


def as_cfgrib_opens(grid, flow=noise):
    lon, lat = points_of(grid)
    keys = {"GRIB_gridType": eccodes.codes_get(grid, "gridType"), "GRIB_uvRelativeToGrid": 0}
    if keys["GRIB_gridType"] == "reduced_gg":
        keys |= {"GRIB_N": eccodes.codes_get(grid, "N"), "GRIB_pl": eccodes.codes_get_array(grid, "pl")}
    return dataset(flow(lon, lat), "values", **keys).assign_coords(
        latitude=("values", lat, {"units": "degrees_north"}), longitude=("values", lon, {"units": "degrees_east"})
    )


def as_cdo_writes(grid, flow=noise):
    lon, lat = points_of(grid)
    keys = {"type": "gaussian_reduced", "num_LPE": eccodes.codes_get(grid, "N")}
    keys |= {"latitudes": "lat", "reduced_points": "reduced_points"}
    data = dataset(flow(lon, lat), "rgrid", **{f"CDI_grid_{key}": value for key, value in keys.items()})
    return data.assign_coords(
        lat=("lat", np.unique(lat)[::-1], {"units": "degrees_north"}),
        reduced_points=eccodes.codes_get_array(grid, "pl"),
    )
