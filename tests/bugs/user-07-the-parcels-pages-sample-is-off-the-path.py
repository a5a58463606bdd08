"""docs/from-parcels.md translates a Parcels kernel that samples the temperature, and runs it after `tw.rk4`.
It then reads the field at the particle's new place but the step's old time, where the particle never was.
A temperature that the current carries along, which Parcels 3's kernel gives as constant, is off by one step's travel in every record.
The page says that the answers are Parcels'. No page warns that `p.time` lags the position after `tw.rk4`.

This script runs the page's own kernels and its own list of them, so it passes if either the page or the program is mended.

Promises: P300, P57.
Cause: docs/from-parcels.md. `tw.rk4` moves the particle at once and leaves `p.time`, which `field.NAME[p]` uses.
The parts in python/tidewright/atmosphere.py know this, and read at `p.time + dt`.
"""

import importlib
import re

from user_lib import *

page = (Path(PROGRAM).parents[2] / "docs/from-parcels.md").read_text()
blocks = re.findall(r"```python[^\n]*\n(.*?)```", page, re.S)
if not (steps := re.search(r"tw\.trace\((\[.*?\]|\w+),", "".join(blocks))):
    unfit("the page has no example that this script can follow")
Path("page.py").write_text("\n".join(each for each in blocks if "tw.trace(" not in each) + f"\nSTEPS = {steps[1]}\n")
sys.path.insert(0, FOLDER)
STEPS = importlib.import_module("page").STEPS


def sampled(front_speed):
    """A front of 1 degree in 10 km, in a current of 1 m/s."""

    def temperature(lon, time):
        return (lon * DEGREE - front_speed * ((time - np.datetime64("2020-01-01")) / np.timedelta64(1, "s"))) / 1e4

    sea = wind([0, 1000, 2000], {"units": "m", "positive": "down"})
    sea["thetao"] = (0 * sea.u + temperature(sea.lon, sea.time)).assign_attrs(units="degC")
    result = trace(
        STEPS, sea, lon=1, lat=0, depth=0, runtime="6h", step="1h", record_every="1h", parameters={"kh": 0.0}
    )
    got, on_the_path = result.temperature.values[0, 1:], temperature(result.lon, result.time).values[0]
    error = min(np.abs(got - on_the_path[1:]).max(), np.abs(got - on_the_path[:-1]).max())  # at either end of the step
    return None if error < 1e-3 else f"the sample is {error:.2f} degC from the temperature on the particle's path"


judge(
    {"a steady front": lambda: sampled(0.0)},
    {"a front that moves with the water": lambda: sampled(1.0)},
    may_refuse=False,
)
