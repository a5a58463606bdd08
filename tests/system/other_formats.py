"""The test winds as Zarr and as GRIB, by the tools that labs use."""

import warnings
from dataclasses import replace

import eccodes
import numpy as np
import xarray
from wind_files import globe_winds


def exact_winds(seed=1, **options):
    """Winds whose values every packing holds exactly, with the same seeds whatever the values."""
    winds = globe_winds(seed, **options)
    scales = {"u": 16, "v": 16, "w": 2**9}
    values = winds.values | {"w": 100 * winds.values["w"]}
    values = {name: (np.round(values[name] * scale) / scale).astype("f4") for name, scale in scales.items()}
    return replace(winds, values=values, units=winds.units | {"w": "Pa s-1"}, seeds=globe_winds(**options).seeds)


def as_dataset(winds, *more_members, numbers=None):
    units = winds.units | {"time": f"seconds since {winds.epoch}"}
    data = xarray.Dataset(
        {name: (list(winds.axes), values, {"units": units[name]}) for name, values in winds.values.items()},
        {name: (name, points, {"units": units[name]}) for name, points in winds.axes.items()},
    )
    if "level" in data.coords and units["level"] == "hPa":  # a store that cannot be listed needs it
        data.level.attrs["standard_name"] = "air_pressure"
    if not more_members:
        return data
    data = xarray.concat([data, *map(as_dataset, more_members)], "number")
    return data.assign_coords(number=numbers) if numbers else data


def write_zarr(path, data, version=3, consolidated=True, empty_chunks=False, **encoding):
    with warnings.catch_warnings(action="ignore"):
        data.to_zarr(
            path,
            mode="w",
            zarr_format=version,
            consolidated=consolidated,
            write_empty_chunks=empty_chunks,
            encoding={name: encoding for name in data.data_vars},
        )
    return path


def grib_messages(winds, edition=2, packing="grid_simple", number=None, forecast=True, **keys):
    """One for each time, level and variable, from north to south unless `keys` say otherwise."""
    seconds, levels, latitudes, longitudes = winds.axes.values()
    rows = slice(None, None, 1 if keys.get("jScansPositively") else -1)
    columns = slice(None, None, -1 if keys.get("iScansNegatively") else 1)
    east = longitudes[columns] % 360 if edition == 2 else longitudes[columns]
    messages = []
    for t, z, name in ((t, z, n) for t, z in np.ndindex(len(seconds), len(levels)) for n in winds.values):
        hours = int(seconds[t]) // 3600
        member = {"productDefinitionTemplateNumber": 1} if edition == 2 else {"localDefinitionNumber": 1}
        settings = {
            **({} if number is None else member | {"number": number}),
            "dataDate": int(winds.epoch.replace("-", "")),
            "dataTime": 0 if forecast else 100 * hours,
            "step": hours if forecast else 0,
            "shortName": name,
            "typeOfLevel": "isobaricInhPa",
            "level": int(levels[z]),
            "Ni": len(longitudes),
            "Nj": len(latitudes),
            "latitudeOfFirstGridPointInDegrees": latitudes[rows][0],
            "latitudeOfLastGridPointInDegrees": latitudes[rows][-1],
            "longitudeOfFirstGridPointInDegrees": east[0],
            "longitudeOfLastGridPointInDegrees": east[-1],
            "iDirectionIncrementInDegrees": longitudes[1] - longitudes[0],
            "jDirectionIncrementInDegrees": latitudes[1] - latitudes[0],
            "bitsPerValue": 16,
        }
        handle = eccodes.codes_grib_new_from_samples(f"regular_ll_pl_grib{edition}")
        for key, value in (settings | keys).items():
            eccodes.codes_set(handle, key, value)
        values = winds.values[name][t, z, rows, columns].astype(float)
        values = (values.T if keys.get("jPointsAreConsecutive") else values).ravel()
        eccodes.codes_set(handle, "bitmapPresent", int(np.isnan(values).any()))
        eccodes.codes_set_values(handle, np.nan_to_num(values, nan=9999))
        eccodes.codes_set(handle, "packingType", packing)
        assert eccodes.codes_get(handle, "packingType") == packing
        messages.append(eccodes.codes_get_message(handle))
        eccodes.codes_release(handle)
    return messages


def joined(*messages):
    """One message of GRIB 2 with all their fields, as GFS has u and v. A bitmap is given only once."""
    body, bitmap = b"", None
    for message in messages:
        at, first = 16, not body
        while message[at:] != b"7777":
            section = message[at : at + int.from_bytes(message[at : at + 4])]
            at += len(section)
            if section[4:6] == b"\6\0":
                section, bitmap = b"\0\0\0\6\6\xfe" if section == bitmap else section, section
            body += section if first or section[4] >= 4 else b""
    return messages[0][:8] + (len(body) + 20).to_bytes(8) + body + b"7777"
