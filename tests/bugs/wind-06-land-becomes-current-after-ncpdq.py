"""A NetCDF-4 file with _FillValue = 1e20, as NEMO's and CMIP's have, is packed by NCO's `ncpdq`. The shorts keep the float 1e20 as their
_FillValue, and land is stored as 0, which unpacks to add_offset. The job is accepted, and the particle sails across the land.
The sign is in the header: a fill value that no stored number can equal, packed or unpacked.
This script writes what `ncpdq` was seen to write, so it needs no NCO.

Promises: P321 (missing values "are never traced as data"), P93.
Cause: src/dataset/cf/packing.cpp, Packing::read_missing(): a mark that cannot be stored is "given as unpacked", and if it then
still cannot be stored, it is kept and never matches.
"""

from wind_lib import *

sea = box(u=lambda d: xr.where(d.lon > 12, np.nan, 10.0), v=lambda d: xr.where(d.lon > 12, np.nan, 0.0))


def case(file):
    def run():
        last = trace(file, (10, 20)).iloc[-1]
        return None if last.x < 13 else f"ends ({last.status}) at {last.x:.2f} east, and the land begins at 13"

    return run


judge(
    {"floats": case(save(sea, encoding={name: {"_FillValue": np.float32(1e20)} for name in "uv"}))},
    {"packed": case(packed_as_by_nco(sea, "_FillValue", 1e20))},
)
