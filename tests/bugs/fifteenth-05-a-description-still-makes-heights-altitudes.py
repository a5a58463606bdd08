"""Levels with the standard name `height` mention the sea in their `description`, as a station's elevation or a recipe. They are taken for
altitudes, so an upward wind over a slope is traced. The same words in `comment` are refused. In `comment`, a sentence of plain words about
the model's top does the same, though the fix of eleventh-04 had refused it.

Promises: P93, and docs/levels.md: "Any other mention of the sea, such as a station's elevation, leaves it open".
Cause: src/dataset/cf/datum.cpp. datum_of() believes any "above sea level" in long_name or description, and datum_of_levels() doubts that
only after a number and a unit. is_plain() allows "model" and "top" together.
"""

from wind_lib import *


def case(is_above_ground=True, **said):
    levels = "level", [10.0, 500, 1000, 4000], {"units": "m", "standard_name": "height", "positive": "up"} | said
    data = box(levels=levels, lon=np.arange(9.0, 20), lat=np.arange(-2.0, 3), u=10, v=0, w=0.01)
    data.w.attrs["standard_name"] = "upward_air_velocity"
    # The ground rises just as the air does.
    data["orog"] = ("lat", "lon"), np.tile(DEGREE / 1000 * (data.lon.values - 9), (5, 1)), {"units": "m"}
    return lambda: ends_at_z(trace(data, (10, 0, 500)), 500 if is_above_ground else 1364)


texts = (
    "station elevation above sea level: 98 m",
    "site elevation (m asl): 98",
    "add the orography to get the height above sea level",
)
judge(
    {"altitudes": case(False, standard_name="altitude")},
    {f"{where} '{text}'": case(**{where: text}) for text in texts for where in ("comment", "description")}
    | {"comment on the top": case(comment="the model top is given above sea level")},
)
