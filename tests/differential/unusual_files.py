"""Writes a field as CF files, in a random mixture of the ways that the documents allow."""

import itertools
import warnings
from dataclasses import dataclass, field

import cftime
import netCDF4
import numpy as np
import zarr

NETCDF_FORMATS = [
    "NETCDF3_CLASSIC",
    "NETCDF3_64BIT_OFFSET",
    "NETCDF3_64BIT_DATA",
    "NETCDF4_CLASSIC",
    "NETCDF4",
    "NETCDF4",
]
SPEEDS = {"m s-1": 1, "m/s": 1, "m s**-1": 1, "meters per second": 1, "cm/s": 100, "km h-1": 3.6, "knots": 3600 / 1852}
PRESSURE_RATES = {"hPa s-1": 1, "Pa/s": 100, "Pa s**-1": 100, "mb/day": 86400}
EPOCHS = {  # and what each means
    "1970-01-01": "1970-01-01 00:00:00",
    "1900-1-1 00:00:0.0": "1900-01-01 00:00:00",
    "1-1-1 00:00:0.0": "0001-01-01 00:00:00",
    "2001-03-01T06:00:00Z": "2001-03-01 06:00:00",
    "2020-01-01 12:00:00 +03:00": "2020-01-01 09:00:00",
    "1985-06-15 00:00:00 -6:00": "1985-06-15 06:00:00",
    "2010-01-01 00:00:00 UTC": "2010-01-01 00:00:00",
    "2020-01-01 1200": "2020-01-01 12:00:00",
}


@dataclass
class Array:
    dimensions: tuple
    values: np.ndarray
    attributes: dict = field(default_factory=dict)


def _spatial_coordinates(random, truth, names):
    if truth.radius:
        east = random.choice(["degrees_east", "degree_E", "degreesE"])
        attributes = [{"units": east}, {"units": east.replace("east", "north").replace("E", "N")}]
    else:
        units = "km" if truth.horizontal_m == 1000 else random.choice(["m", "metres"])
        attributes = [{"units": units, "axis": axis} for axis in "XY"]
    if truth.vertical == "pressure":
        attributes.append({"units": random.choice(["hPa", "millibars"])})
    elif truth.vertical:
        attributes.append({"units": "m", "positive": "up" if truth.vertical == "height" else "down"})
    kind = random.choice(["f4", "f8"])
    return {
        name: Array((name,), np.array(points[::-1] if flip else points, kind), each)
        for name, points, flip, each in zip(names, truth.axes, truth.descending, attributes, strict=False)
    }


def _time_coordinate(random, truth, times, name):
    unit, seconds = random.choice([("seconds", 1), ("minutes", 60), ("hours", 3600), ("Hours", 3600), ("days", 86400)])
    epoch, meaning = random.choice(list(EPOCHS.items()))
    values = np.array(cftime.date2num([truth.date(time) for time in times], f"seconds since {meaning}", truth.calendar))
    values = values / seconds
    if seconds == 3600:
        values = values.astype(random.choice(["f8", "i4"]))
    attributes = {"units": f"{unit} since {epoch}"}
    if truth.calendar != "standard" or random.random() < 0.5:
        attributes["calendar"] = truth.calendar
    return Array((name,), values, attributes)


def _units(random, truth, name):
    """Attributes, and the factor from the truth to them."""
    if name == "q":
        return {"units": "K"}, 1
    units, factor = random.choice(
        list((PRESSURE_RATES if (name, truth.vertical) == ("w", "pressure") else SPEEDS).items())
    )
    if name != "w" or truth.vertical == "pressure" or random.random() < 0.5:
        is_in_doubt = (name, truth.vertical) == ("w", "depth")
        return {"units": units} | ({"positive": "down"} if is_in_doubt else {}), factor
    way = random.choice(["up", "down"])
    told = random.choice([{"standard_name": f"{way}ward_air_velocity"}, {"positive": way}, {"long_name": f"{way}ward speed"}])
    return {"units": units} | told, factor if (way == "up") == (truth.vertical == "height") else -factor


def _stored(random, values, quantum, has_unsigned, has_default_fill):
    """The values in some type and packing, with their holes marked in some way; and the attributes that say so."""
    kind = random.choice(["f4", "f4", "f8", "i2", "i4", "i1", "_Unsigned"] + ["u1", "u2", "i8"] * has_unsigned)
    holes, attributes = np.isnan(values), {}
    if kind in ("f4", "f8") and random.random() < 0.8:
        stored, marker, valid = values, random.choice([-9.99e33, 1e20, 9e9]), [-1e9, 1e9]
    else:
        shift = 120 if kind in ("_Unsigned", "u1", "u2") else random.choice([0, 17])
        stored, marker, valid = (
            np.round(values / quantum) + shift,
            125 + (shift == 120) * 128,
            [shift - 100, shift + 100],
        )
        attributes = {"scale_factor": np.float64(quantum)} | (
            {"add_offset": np.float64(-shift * quantum)} if shift else {}
        )
    if kind == "_Unsigned":
        attributes["_Unsigned"] = random.choice(["true", "True"])

    def cast(numbers):
        return np.array(numbers).astype("u1").view("i1") if kind == "_Unsigned" else np.array(numbers).astype(kind)

    ways = ["_FillValue", "missing_value", "missing_values", "valid_range", "valid_min"]
    ways += ["nan", "infinity"] * kind.startswith("f") + ["default"] * (
        has_default_fill and kind in ("f4", "f8", "i2", "i4")
    )
    way = random.choice(ways)
    marker = {"nan": np.nan, "infinity": -np.inf, "default": netCDF4.default_fillvals.get(kind)}.get(way, marker)
    if way in ("_FillValue", "missing_value"):
        attributes[way] = cast(marker)[()]
    elif way == "missing_values":
        attributes["missing_value"] = cast([valid[1] * 1.04, marker])
    elif way == "valid_range":
        attributes[way] = cast(valid)
    elif way == "valid_min":
        attributes |= {"valid_min": cast(valid[0])[()], "valid_max": cast(valid[1])[()]}
    return cast(np.where(holes, marker, stored)), attributes


def _chunks(random, shape):
    return tuple(random.choice([size, size, random.randint(1, size)]) for size in shape)


def _write_netcdf(random, path, arrays, form, time_name):
    with netCDF4.Dataset(path, "w", format=form) as file:
        sizes = {
            name: size
            for array in arrays.values()
            for name, size in zip(array.dimensions, array.values.shape, strict=True)
        }
        may_grow = form == "NETCDF4" or all(time_name not in array.dimensions[1:] for array in arrays.values())
        for name, size in sizes.items():
            file.createDimension(name, None if name == time_name and may_grow and random.random() < 0.6 else size)
        for name, array in random.sample(list(arrays.items()), len(arrays)):
            storage, kind = {}, array.values.dtype
            if form.startswith("NETCDF4") and array.dimensions:
                if random.random() < 0.7:
                    storage = {option: random.random() < 0.5 for option in ("zlib", "shuffle", "fletcher32")}
                    storage["chunksizes"] = _chunks(random, array.values.shape)
                if kind.itemsize > 1 and random.random() < 0.2:
                    storage["endian"], kind = "big", kind.newbyteorder(">")
            attributes = dict(array.attributes)
            fill = attributes.pop("_FillValue", None)
            variable = file.createVariable(name, kind, array.dimensions, fill_value=fill, **storage)
            variable.set_auto_maskandscale(False)
            variable[...] = array.values
            with warnings.catch_warnings(action="ignore"):
                variable.setncatts(attributes)


def _write_zarr(random, path, arrays, version):
    group = zarr.open_group(path, mode="w", zarr_format=version)
    for name, array in arrays.items():
        attributes = {key: np.asarray(value).tolist() for key, value in array.attributes.items()}
        options = {"chunks": _chunks(random, array.values.shape)}
        if version == 2:
            attributes["_ARRAY_DIMENSIONS"] = list(array.dimensions)
            compressors = [None, {"id": "zlib", "level": 1}, {"id": "zstd", "level": 1}]
            compressors += [
                {"id": "blosc", "cname": each, "clevel": 3, "shuffle": n}
                for n, each in enumerate(["lz4", "zstd", "zlib"])
            ]
            options |= {"fill_value": attributes.pop("_FillValue", None), "order": random.choice("CCF")}
            options["chunk_key_encoding"] = {"name": "v2", "separator": random.choice("./")}
            # With no fill value, the format leaves the meaning of an absent chunk undefined.
            options["config"] = {"write_empty_chunks": options["fill_value"] is None}
        else:
            compressors = [None, zarr.codecs.ZstdCodec(), zarr.codecs.GzipCodec(), zarr.codecs.BloscCodec()]
            options["dimension_names"] = array.dimensions
            if array.dimensions and random.random() < 0.4:
                options["shards"] = tuple(size * random.randint(1, 3) for size in options["chunks"])
        stored = group.create_array(
            name,
            shape=array.values.shape,
            dtype=array.values.dtype,
            compressors=random.choice(compressors),
            attributes=attributes,
            **options,
        )
        stored[...] = array.values
    if random.random() < 0.5:
        with warnings.catch_warnings(action="ignore"):
            zarr.consolidate_metadata(path)


class _Writer:
    """Holds what all the files of a field must agree on. All else is drawn for each file and variable."""

    def __init__(self, random, truth):
        self.random, self.truth = random, truth
        self.source = random.choice(["netcdf", "netcdf", "zarr"])
        *space, self.time = random.choice(
            [("lon", "lat", "lev", "time"), ("a", "b", "c", "d"), ("xt", "yt", "zt", "valid_time")]
        )
        self.coordinates = _spatial_coordinates(random, truth, space)
        self.members_together = truth.members > 1 and random.random() < 0.4

    def write(self, path, members, snapshots, names):
        random, truth = self.random, self.truth
        form = random.choice(NETCDF_FORMATS if self.source == "netcdf" else [2, 3])
        if random.random() < 0.2:
            snapshots = snapshots[::-1]
        arrays = dict(self.coordinates)
        time = arrays[self.time] = _time_coordinate(random, truth, [truth.times[n] for n in snapshots], self.time)
        if len(snapshots) == 1 and random.random() < 0.5:
            time.dimensions, time.values = (), time.values[0]
        if self.members_together:
            members = random.sample(members, len(members))
            arrays["number"] = Array(("number",), 10 * np.array(members, "i4"), {"standard_name": "realization"})

        for name in names:
            attributes, factor = _units(random, truth, name)
            values = truth.values[name][members][:, snapshots] * factor
            values = np.flip(values, [4 - axis for axis in range(3) if truth.descending[axis]])
            dimensions = ["number"] * self.members_together + [*time.dimensions, *reversed(self.coordinates)]
            absent = [not self.members_together, not time.dimensions, not truth.vertical]
            values = values.squeeze(tuple(np.flatnonzero(absent)))
            if not time.dimensions:
                attributes["coordinates"] = self.time
            if random.random() < 0.1:
                values, dimensions = values[None], ["expver", *dimensions]
            order = list(range(values.ndim))
            if random.random() < 0.3:
                random.shuffle(order)
            has_unsigned = form in ("NETCDF4", "NETCDF3_64BIT_DATA", 2, 3)
            values, packing = _stored(
                random, values.transpose(order), truth.quanta[name] * factor, has_unsigned, self.source == "netcdf"
            )
            arrays[name] = Array(tuple(dimensions[n] for n in order), values, attributes | packing)

        path.parent.mkdir(exist_ok=True)
        if self.source == "netcdf":
            _write_netcdf(random, path, arrays, form, self.time)
        else:
            _write_zarr(random, path, arrays, form)


def _split(random, items):
    cuts = sorted(random.sample(range(1, len(items)), random.choice([0, random.randrange(len(items))])))
    return [items[first:end] for first, end in itertools.pairwise([0, *cuts, len(items)])]


def write_files(random, truth, folder):
    """Returns the keys of [field] that say where the files are."""
    writer = _Writer(random, truth)
    suffix = "nc" if writer.source == "netcdf" else "zarr"
    everyone = list(range(truth.members))
    groups = [everyone] if writer.members_together else [[member] for member in everyone]
    for members in groups:
        for names in _split(random, list(truth.values)):
            for snapshots in _split(random, list(range(len(truth.times)))):
                # Names say nothing of the order in time.
                writer.write(
                    folder / f"m{members[0]}" / f"{random.getrandbits(40):x}.{suffix}", members, snapshots, names
                )
    return {"source": writer.source, "files": [f"m{members[0]}/*.{suffix}" for members in groups]}
