"""Winds are packed as in NCEP's reanalyses: shorts with add_offset = 187.65 and valid_range = -32765s, -8765s. xarray (after `interp`, a mean or
`drop_encoding`) and `ncpdq -U` write them as floats, and keep that range of shorts. Then every value counts as missing. The job is accepted:
all particles end at once as `missing_data`, or with land = "still" they "reach the end" without moving.
The signs are a range of shorts on floats, an `unpacked_valid_range`, and no valid value anywhere.

Promises: P93, P92.
Cause: src/dataset/cf/packing.cpp, Packing::read_range() handles a range of floats on integers, and not the reverse.
src/dataset/speed.cpp samples the wind, and does not mind that all of it is missing.
"""

from wind_lib import *

data = box()
for name in "uv":
    data[name].attrs |= {"valid_range": np.int16([-32765, -8765]), "unpacked_valid_range": np.float32([-140, 100])}
packed = save(
    data,
    encoding={
        name: {"dtype": "i2", "scale_factor": np.float32(0.01), "add_offset": np.float32(187.65), "_FillValue": -32767}
        for name in "uv"
    },
)
finer = save(xr.load_dataset(packed).interp(lon=np.arange(0, 50, 0.5)))


def case(file, **keys):
    return lambda: ends_at(trace(file, (10, 20), **keys), *east_of(10, 20, 10 * DAY))


judge({"packed": case(packed)}, {"after interp": case(finer), "after interp, land still": case(finer, land="still")})
