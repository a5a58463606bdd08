"""`tw.plot(ds.isel(trajectory=0))`, `tw.plot(ds.isel(obs=-1))` and `tw.plot(grid.isel(time=0))` end in a bare KeyError.
docs/python.md advises to select first, and says that bad input raises BadInput.

Promises: P72, P70.
Cause: python/tidewright/pictures.py, plot(), and maps.py, plot_grid(), take every dimension of an export for granted.
"""

from user_lib import *

PATHS = trace(tw.rk4, wind(), lon=[5, 6], lat=[0, 1], record_every="6h", **A_DAY)
GRID = trace(tw.rk4, wind(), lon=[5, 6], lat=[0, 1], grid={"x": [0, 20, 20], "y": [-5, 5, 10], "every": "6h"}, **A_DAY)


def drawn(part):
    try:
        tw.plot(part).savefig("picture.png")
    except (KeyError, IndexError, TypeError) as error:
        return f"it raises {error!r}"


judge(
    {
        "a list of one trajectory": lambda: drawn(PATHS.isel(trajectory=[0])),
        "a list of one time": lambda: drawn(GRID.isel(time=[0])),
    },
    {
        "one trajectory": lambda: drawn(PATHS.isel(trajectory=0)),
        "the last records": lambda: drawn(PATHS.isel(obs=-1)),
        "one time of a grid": lambda: drawn(GRID.isel(time=0)),
    },
)
