"""wind_seeds.py CORPUS: writes small sound wind files, from which the fuzzer of each format starts."""

import sys
import tempfile
import warnings
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "system"))

import numcodecs
import numpy as np
import ocean_files as ocean
from other_formats import as_dataset, exact_winds, grib_messages, joined, write_zarr
from wind_files import write
from zarr.codecs import BloscCodec, GzipCodec, TransposeCodec

warnings.simplefilter("ignore")
full = exact_winds()
axes = {name: points[:size] for (name, points), size in zip(full.axes.items(), (2, 2, 6, 8), strict=True)}
winds = replace(full, axes=axes, values={name: np.round(full.values[name][:2, :2, :6, :8] / 30) for name in "uv"})
packed = {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -99}


def seeds(scratch):
    for format in "NETCDF3_CLASSIC", "NETCDF3_64BIT_DATA":
        yield "classic", write(scratch, winds, format=format).read_bytes()
    as_dataset(winds, winds, numbers=[1, 0]).to_netcdf(scratch, format="NETCDF3_64BIT", encoding={"v": packed})
    yield "classic", scratch.read_bytes()
    for sea in ocean.roms(ocean.patch, 5, 4), ocean.mitgcm(ocean.patch, 9, 4), ocean.a_grid(ocean.patch, 4, 4, True):
        sea.to_netcdf(scratch, format="NETCDF3_CLASSIC")
        yield "classic", scratch.read_bytes()
    for storage in {}, {"zlib": True, "fletcher32": True}, {"compression": "szip", "szip_coding": "nn"}:
        yield "netcdf4", write(scratch, winds, chunksizes=(1, 2, 3, 8), **storage).read_bytes()
    yield "grib", b"".join(grib_messages(winds, 1, number=3))
    for packing in "grid_ccsds", "grid_complex_spatial_differencing":
        yield "grib", joined(*grib_messages(winds, packing=packing))
    for version, encoding in [
        (2, {"compressors": numcodecs.Blosc(blocksize=128), "chunks": (2, 2, 6, 8)}),
        (2, {"compressors": numcodecs.Zlib(), "filters": [numcodecs.Shuffle(2)], **packed}),
        (3, {"shards": (2, 2, 6, 8), "chunks": (1, 2, 3, 4), "filters": TransposeCodec(order=(1, 0, 3, 2))}),
        (3, {"compressors": BloscCodec(), "consolidated": True}),
        (3, {"compressors": GzipCodec(), "_FillValue": -99.0}),
    ]:
        store = write_zarr(scratch.with_suffix(".zarr"), as_dataset(winds), version, **{"consolidated": False} | encoding)
        files = sorted(path for path in store.rglob("*") if path.is_file())
        yield "zarr", b"".join(f"\n=== {path.relative_to(store)}\n".encode() + path.read_bytes() for path in files)


with tempfile.TemporaryDirectory() as folder:
    for number, (fuzzer, content) in enumerate(seeds(Path(folder) / "winds")):
        (corpus := Path(sys.argv[1]) / fuzzer).mkdir(parents=True, exist_ok=True)
        (corpus / f"seed{number}").write_bytes(content)
