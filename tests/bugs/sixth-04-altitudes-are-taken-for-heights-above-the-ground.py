"""Levels that are plainly said to be above the sea are taken for heights above the ground. 0.11.0 traced all of these rightly.

- standard_name "altitude", with a comment that values below the ground are extrapolated, in a file with `orog`: refused as "measured from
  the ground". The first remedy offered, to add orog, would give a wrong answer.
- standard_name "height", with a comment "above mean sea level" or a long_name "height a.s.l.": the export calls z `height`,
  and going on to winds on altitudes is refused.

Promises: P93, P103. Regressions.
Cause: src/dataset/audit/audit.cpp, check_slopes() asks is_from_the_ground(), for which the word "ground" or "terrain" anywhere beats the
standard name, and not datum_of(). src/dataset/cf/datum.cpp, datum_of() has other phrases than that check, and does not read `comment`.
"""

from sixth_lib import *


def air(said):
    levels = "level", [10.0, 500, 1000, 2000, 4000], {"units": "m", "positive": "up"} | said
    data = box(levels=levels, lon=np.arange(9.0, 20), u=10.0, v=0.0, w=0.01)
    data.w.attrs["standard_name"] = "upward_air_velocity"
    return data


def over_hills(**said):
    data = air(said)
    data["orog"] = ("lat", "lon"), np.broadcast_to(10 * data.lon.values, (data.lat.size, data.lon.size)), {"units": "m"}
    return lambda: ends_at_z(trace(data, (10, 0, 500)), 1364)


def going_on(**said):
    def run():
        earlier = traced("rk4", air(said), lon=10, lat=0, z=500)
        later = traced("rk4", air({"standard_name": "altitude"}), continue_from=earlier, start="2020-01-01T01")
        return None if abs(later.z[0, -1] - 572) < 1 else "wrong z"

    return run


judge(
    {
        "altitude": over_hills(standard_name="altitude"),
        "going on": going_on(standard_name="height", long_name="above mean sea level"),
    },
    sound={
        "altitude, with a comment": over_hills(
            standard_name="altitude", comment="values below the ground are extrapolated"
        ),
        "height_above_mean_sea_level": over_hills(
            standard_name="height_above_mean_sea_level", comment="masked under the terrain"
        ),
        "height above geoid": over_hills(standard_name="height", long_name="height above geoid"),
        "going on, by a comment": going_on(standard_name="height", comment="above mean sea level"),
        "going on, a.s.l.": going_on(standard_name="height", long_name="height a.s.l."),
    },
)
