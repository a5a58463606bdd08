"""A marker of missing data is traced as a wind, and the particle "reaches the end" somewhere else.
- The array is of doubles with _FillValue = 1e20, and holds that number as it was rounded to a float, as when Fortran assigns the literal 1e20.
- The marker -9999 is declared as `fill_value`, NumPy's spelling.

Promises: P321, P93.
Cause: src/dataset/cf/packing.cpp, read_missing() compares as floats only if the attribute is one, and knows two spellings.
src/dataset/speed.cpp samples the wind and takes 1e20 m/s for a speed.
"""

from wind_lib import *


def case(stored, fill=None, **said):
    data = box(lon=np.arange(0.0, 360))
    data["u"] = (
        data.u.dims,
        np.where((data.lon > 12) & (data.lon < 20), float(stored), data.u.values.astype("f8")),
        SPEED | said,
    )

    def run():
        last = trace(save(data, encoding={"u": {"_FillValue": fill}}), (10, 20)).iloc[-1]
        return (
            None
            if last.status == "missing_data" and 11.5 < last.x < 13
            else f"ends ({last.status}) at {last.x:.2f} east, and not as missing_data at 12"
        )

    return run


judge(
    {"exact": case(1e20, 1e20), "missing_value": case(-9999, missing_value=-9999.0)},
    {"rounded to a float": case(np.float32(1e20), 1e20), "fill_value": case(-9999, fill_value=-9999.0)},
)
