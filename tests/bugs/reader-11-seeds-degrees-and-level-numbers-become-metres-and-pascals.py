"""Seeds are taken in the axes' units though their names say otherwise.
In Python, lon=5, lat=50 on a wind file with flat axes in metres starts 5 m and 50 m from the origin. A seed file with those headings is refused.
On ERA5's model levels, whose own axis is called `level` and runs from 1 to 137, a seed's `level` of 100 starts at 100 Pa.

Promises: P70, P85, P303. The first is known-23, which docs/python.md states, and docs/levels.md says that z is in Pa.
Cause: python/tidewright/seeds.py, columns_of(), renames lon and lat before the program sees them. src/job/seed_columns.cpp, suits(), takes
`level` for z on hybrid levels.
"""

from user_lib import A_DAY, differs, judge, np, pd, saved, trace, traced, tw, wind

FLAT = wind().rename(lon="x", lat="y")
FLAT = saved(FLAT.assign_coords({name: (name, FLAT[name].values * 1e5, {"units": "m"}) for name in "xy"}), ".nc")
ETA = np.linspace(0, 1, 138) ** 2
HALF_LEVELS = saved(pd.DataFrame({"a": 1e5 * (ETA - ETA**2), "b": ETA**2}).to_csv(index=False), ".csv")
MODEL = (
    wind(np.arange(1, 138), {"long_name": "model_level_number"}).rename(lev="level").assign_attrs(GRIB_centre="ecmf")
)
MODEL["sp"] = (0 * MODEL.u.isel(level=0, drop=True) + 1e5).assign_attrs(units="Pa")
LEVEL_100 = 1e5 * ETA[99:101].mean()


def on_flat(wanted, **place):
    result = trace(tw.rk4, FLAT, **place, **A_DAY)
    return differs("the start", f"{result.x[0, 0].item():g} m, {result.y[0, 0].item():g} m", wanted)


def on_levels(heading, value):
    result = traced(
        MODEL,
        field={"half_levels": HALF_LEVELS},
        particles={"file": saved(f"lon,lat,{heading}\n5,0,{value}\n", ".csv")},
    )
    return differs("the start in Pa", result.z[0, 0].item(), LEVEL_100, 1)


judge(
    {"x and y": lambda: on_flat("5 m, 50 m", x=5, y=50), "z in Pa": lambda: on_levels("z", LEVEL_100)},
    {
        "lon and lat on a flat field": lambda: on_flat("a refusal", lon=5, lat=50),
        "a model level's number": lambda: on_levels("level", 100),
    },
)
