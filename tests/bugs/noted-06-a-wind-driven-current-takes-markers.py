"""A current whose long_name says "wind-driven" gets the air's bound, so HYCOM's undeclared -30 is traced as 30 m/s of water.

Promises: P93; docs/wind-files.md (`fastest` is 15 for currents). This is field-19 again, by one word.
The variables are `uo` and `vo` on depths, with the long_name "wind-driven ocean current". The control lacks "wind-driven",
and is refused.
Cause: is_of_the_sea (src/dataset/audit/values.cpp) says no at the letters "wind" or "air" in a name, before it looks at
"ocean", the variable's name or the depths. The journal (leads.md) has this as seen, with no test.
"""

from noted_lib import *


def trial(folder, fault):
    data = air(u=0.2, levels=(0, 10, 50, 100)).drop_vars("sp").rename(lev="depth", u="uo", v="vo")
    data.depth.attrs = {"units": "m", "positive": "down"}
    for name, way in (("uo", "eastward"), ("vo", "northward")):
        data[name][..., 12:] = -30
        data[name].attrs = SPEED | {"long_name": f"{way} {'wind-driven ' * fault}ocean current"}
    data.to_netcdf(folder / "sea.nc")
    (folder / "seeds.csv").write_text("lon,lat,z\n11.5,0,10\n")
    said, result = reference(
        write_job(
            folder,
            field={"files": ["sea.nc"], "wind": ["uo", "vo"]},
            physics={"name": "rk4"},
            time={"start": START, "runtime": "1d", "step": "10min"},
            particles={"file": "seeds.csv"},
        )
    )
    say(brief(said))
    need(result or "fastest" in said.stderr, brief(said))
    if result:
        return f"a current of 0.2 m/s due east took the particle {-last(result, 'lat') * METRES_A_DEGREE / 1000:.0f} km south, with exit 0"


compare(trial)
