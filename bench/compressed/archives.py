"""Writes an ensemble's hourly winds as real archives store them. The weather repeats itself every CYCLE hours, and each
member begins elsewhere in that cycle, so only a few snapshots need compressing."""

import datetime
import json
import zlib
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from os import sched_getaffinity
from pathlib import Path
from typing import Any

import eccodes  # type: ignore[import-untyped]
import h5py  # type: ignore[import-untyped]
import netCDF4
import numpy as np
from numpy.typing import NDArray

CYCLE = 11
UNITS = {"u": "m s-1", "v": "m s-1", "w": "Pa s-1", "t": "K", "q": "kg kg-1"}
# The edition and the packing: as in ERA5, in ECMWF's ensemble forecasts, and in NCEP's.
GRIB = {
    "grib-simple": (1, "grid_simple"),
    "grib-ccsds": (2, "grid_ccsds"),
    "grib-complex": (2, "grid_complex_spatial_differencing"),
}
LAYOUTS = [*GRIB, "netcdf-levels", "zarr-snapshots"]

Floats = NDArray[np.float32]


def deflated(values: Floats) -> bytes:
    return zlib.compress(values.reshape(-1, 1).view(np.uint8).T.tobytes(), 1)


@dataclass
class Archive:
    folder: Path
    layout: str
    shape: tuple[int, int, int]  # levels, latitudes, longitudes
    members: int
    hours: int

    def patterns(self) -> list[str]:
        ending = {"netcdf-levels": "/*.nc", "zarr-snapshots": ""}.get(self.layout, "/*.grib")
        return [f"{self.folder}/m{member}{ending}" for member in range(self.members)]

    def stored_bytes(self) -> int:
        return sum(file.stat().st_size for file in self.folder.rglob("*") if file.is_file())

    def axes(self, hours: range) -> dict[str, tuple[Any, str]]:
        levels, rows, columns = self.shape
        return {
            "time": (np.array(hours, float), "hours since 2020-01-01"),
            "level": (np.linspace(1000, 80, levels).round(), "hPa"),
            "lat": (np.linspace(90, -90, rows), "degrees_north"),
            "lon": (np.arange(columns) * 360 / columns, "degrees_east"),
        }

    def values(self, name: str, phase: int) -> Floats:
        """Jets and waves, with roughness at every point, kept to 16 bits as a model's output is."""
        axes = self.axes(range(0))
        level, lat, lon = np.ix_(axes["level"][0], np.radians(axes["lat"][0]), np.radians(axes["lon"][0]))
        turn, height = 2 * np.pi * phase / CYCLE, (1000 - level) / 920
        jet = np.exp(-(((abs(lat) - 0.7 - 0.1 * np.sin(5 * lon)) / 0.2) ** 2)) * np.cos(lat)
        wave = np.cos(lat) * np.sin(7 * lon - turn)
        smooth, roughness = {
            "u": (55 * jet * (0.2 + 0.8 * height) + 5 * wave, 0.2),
            "v": (20 * jet * np.cos(5 * lon) + 8 * wave * height, 0.2),
            "w": (0.1 * wave * np.sin(3 * lat) * np.sin(np.pi * height), 0.002),
            "t": (255 + 45 * np.cos(lat) - 70 * height + 3 * wave, 0.1),
            "q": (0.015 * (1.1 - height) ** 4 * (np.cos(lat) ** 2 + 0.1 * wave + 0.1), 1e-7),
        }[name]
        random = np.random.default_rng([phase, ord(name)])
        rough = smooth + roughness * random.uniform(-1, 1, self.shape)
        quantum = 2 ** np.ceil(np.log2(np.ptp(rough) / 65535))
        return np.asarray((rough / quantum).round() * quantum, np.float32)

    def write(self) -> None:
        if (self.folder / "written").exists():
            return
        for member in range(self.members):
            (self.folder / f"m{member}").mkdir(parents=True, exist_ok=True)
            if self.layout == "zarr-snapshots":
                self.begin_store(self.folder / f"m{member}")
        with ProcessPoolExecutor(min(len(sched_getaffinity(0)), CYCLE)) as pool:
            list(pool.map(self.write_phase, range(CYCLE)))
        (self.folder / "written").touch()

    def write_phase(self, phase: int) -> None:
        places = [
            (self.folder / f"m{member}", hour)
            for member in range(self.members)
            for hour in range(self.hours + 1)
            if (hour + 3 * member) % CYCLE == phase
        ]
        write = {"netcdf-levels": self.write_netcdf, "zarr-snapshots": self.write_zarr}.get(
            self.layout, self.write_grib
        )
        write({name: self.values(name, phase) for name in UNITS}, places)

    def write_grib(self, snapshot: dict[str, Floats], places: list[tuple[Path, int]]) -> None:
        edition, packing = GRIB[self.layout]
        _, rows, columns = self.shape
        grid = {
            "Ni": columns,
            "Nj": rows,
            "latitudeOfFirstGridPointInDegrees": 90.0,
            "latitudeOfLastGridPointInDegrees": -90.0,
            "longitudeOfFirstGridPointInDegrees": 0.0,
            "longitudeOfLastGridPointInDegrees": 360 - 360 / columns,
            "iDirectionIncrementInDegrees": 360 / columns,
            "jDirectionIncrementInDegrees": 180 / (rows - 1),
        }
        messages = []
        for k, level in enumerate(self.axes(range(0))["level"][0]):
            for name, values in snapshot.items():
                message = eccodes.codes_grib_new_from_samples(f"regular_ll_pl_grib{edition}")
                if edition == 2:
                    eccodes.codes_set(message, "productDefinitionTemplateNumber", 1)
                eccodes.codes_set_key_vals(message, grid | {"shortName": name, "level": int(level), "bitsPerValue": 16})
                eccodes.codes_set_values(message, values[k].astype(float).ravel())
                eccodes.codes_set(message, "packingType", packing)
                messages.append(message)
        for folder, hour in places:
            date = datetime.datetime(2020, 1, 1) + datetime.timedelta(hours=hour)
            analysis = {"dataDate": int(f"{date:%Y%m%d}"), "dataTime": 100 * date.hour}
            forecast = {"dataDate": 20200101, "dataTime": 0, "step": hour, "perturbationNumber": int(folder.name[1:])}
            with open(folder / f"w{hour:03}.grib", "wb") as file:
                for message in messages:
                    eccodes.codes_set_key_vals(message, analysis if edition == 1 else forecast)
                    eccodes.codes_write(message, file)
        for message in messages:
            eccodes.codes_release(message)

    def write_netcdf(self, snapshot: dict[str, Floats], places: list[tuple[Path, int]]) -> None:
        chunks = {name: [deflated(level) for level in values] for name, values in snapshot.items()}
        for folder, hour in places:
            path, axes = folder / f"w{hour:03}.nc", self.axes(range(hour, hour + 1))
            with netCDF4.Dataset(path, "w") as file:
                for name, (points, units) in axes.items():
                    file.createDimension(name, len(points))
                    axis = file.createVariable(name, "f8", (name,))
                    axis[:], axis.units = points, units
                for name, units in UNITS.items():
                    sizes = (1, 1, *self.shape[1:])
                    file.createVariable(name, "f4", tuple(axes), zlib=True, complevel=1, chunksizes=sizes).units = units
            with h5py.File(path, "r+") as raw:
                for name, levels in chunks.items():
                    for k, chunk in enumerate(levels):
                        raw[name].id.write_direct_chunk((0, k, 0, 0), chunk)

    def begin_store(self, store: Path) -> None:
        axes = self.axes(range(self.hours + 1))

        def begin(name: str, dimensions: list[str], units: str, **array: object) -> None:
            shape = [len(axes[dimension][0]) for dimension in dimensions]
            plain = {"zarr_format": 2, "order": "C", "fill_value": None, "compressor": None, "filters": None}
            (store / name).mkdir(exist_ok=True)
            (store / name / ".zarray").write_text(json.dumps({**plain, "shape": shape, "chunks": shape, **array}))
            (store / name / ".zattrs").write_text(json.dumps({"_ARRAY_DIMENSIONS": dimensions, "units": units}))

        (store / ".zgroup").write_text('{"zarr_format": 2}')
        for name, (points, units) in axes.items():
            begin(name, [name], units, dtype="<f8")
            (store / name / "0").write_bytes(points.tobytes())
        codecs = {"compressor": {"id": "zlib", "level": 1}, "filters": [{"id": "shuffle", "elementsize": 4}]}
        for name, units in UNITS.items():
            begin(name, list(axes), units, dtype="<f4", chunks=[1, *self.shape], **codecs)

    def write_zarr(self, snapshot: dict[str, Floats], places: list[tuple[Path, int]]) -> None:
        for name, values in snapshot.items():
            chunk = deflated(values)
            for store, hour in places:
                (store / name / f"{hour}.0.0.0").write_bytes(chunk)
