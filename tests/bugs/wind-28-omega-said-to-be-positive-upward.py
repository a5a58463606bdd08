"""A rate of pressure whose `comment` or `description` says "positive upward" is traced as positive downward. The same words in its long_name are refused,
and for a speed all three attributes are heard.

Promises: P320, P93. (docs/ocean.md: "If the files contradict themselves ... you are asked for the key".)
Cause: src/dataset/cf/direction.cpp, of_rate_of_pressure() reads only `positive` and long_name, and does not use Statements.
"""

from wind_lib import *


def case(omega, **said):
    data = box(levels=("level", [300.0, 500, 850], {"units": "hPa"}), u=1.0, v=0.0, w=omega)
    data.w.attrs = {"units": "Pa s-1"} | said
    return lambda: ends_at_z(trace(data, (10, 20, 500)), 500 - 0.001 * DAY)


judge(
    {"omega": case(-0.1)},
    {
        name: case(0.1, **{name: "vertical velocity, positive upward"})
        for name in ("long_name", "comment", "description")
    },
)
