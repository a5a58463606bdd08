"""A random field as it truly is, before any file holds it, and what sampling it means.

Nothing in this folder is taken from src/. It follows the documents alone.
"""

import bisect
import math
from dataclasses import dataclass

import cftime
import numpy as np

CALENDARS = ["standard", "gregorian", "proleptic_gregorian", "julian", "noleap", "365_day", "all_leap", "360_day"]
SINCE_1970 = "seconds since 1970-01-01"


@dataclass
class Field:
    axes: list  # x, y and z, ascending. Without levels, z is [0]
    times: list  # seconds since 1970
    calendar: str
    values: dict  # by name: (member, time, z, y, x), NaN where missing. u and v are in m/s, w in z's unit a second
    quanta: dict  # every value is a small whole multiple of this, so any packing holds it exactly
    horizontal_m: float  # metres in a unit of x or y; 0 on a sphere
    radius: float
    wraps: bool
    vertical: str  # "height", "depth", "pressure" or ""
    descending: list  # for x, y and z: whether the files store them so

    @property
    def members(self):
        return len(self.values["u"])

    def date(self, time):
        return cftime.num2date(time, SINCE_1970, self.calendar)

    def at(self, name, member, i, j, k, snapshot):
        i, j, k = (-1 - n if flip else n for n, flip in zip((i, j, k), self.descending, strict=True))
        return float(self.values[name][member, snapshot, k, j, i])

    def east_of_first(self, longitude):
        """The same meridian, as near to the grid as it can be."""
        x = self.axes[0]
        west = x[0] if self.wraps else (x[0] + x[-1]) / 2 - 180
        return west + (longitude - west) % 360

    def is_beyond_a_side(self, position):
        x = self.east_of_first(position[0]) if self.radius else position[0]
        within_x = self.wraps or self.axes[0][0] <= x <= self.axes[0][-1]
        return not (within_x and self.axes[1][0] <= position[1] <= self.axes[1][-1])

    def sample(self, name, member, position, time):
        """Linear in each coordinate, and constant beyond a wall. A point with no weight is not sampled."""
        x = self.east_of_first(position[0]) if self.radius else position[0]
        columns = self.axes[0] + [self.axes[0][0] + 360] * self.wraps
        values = self.values[name][member]
        return math.fsum(
            float(values[n, k, j, i % len(self.axes[0])]) * wn * wk * wj * wi
            for n, wn in _weights(self.times, time)
            for k, wk in _weights(self.axes[2], position[2])
            for j, wj in _weights(self.axes[1], position[1])
            for i, wi in _weights(columns, x)
        )

    def rate(self, member, position, time):
        """Axis units a second."""
        u, v, w = (self.sample(name, member, position, time) if name in self.values else 0 for name in "uvw")
        if not self.radius:
            return np.array([u / self.horizontal_m, v / self.horizontal_m, w])
        degrees = 180 / math.pi / self.radius
        return np.array([u * degrees / math.cos(math.radians(position[1])), v * degrees, w])


def _weights(points, coordinate):
    if coordinate <= points[0]:
        return [(0, 1)]
    if coordinate >= points[-1]:
        return [(len(points) - 1, 1)]
    low = bisect.bisect_right(points, coordinate) - 1
    share = (coordinate - points[low]) / (points[low + 1] - points[low])
    return [(low, 1)] if share == 0 else [(low, 1 - share), (low + 1, share)]


def _points(random, count, first, unit, may_be_uneven=True):
    uneven = may_be_uneven and random.random() < 0.5
    return [
        first + unit * float(n)
        for n in np.cumsum([0, *(random.randint(1, 3) if uneven else 2 for _ in range(count - 1))])
    ]


def draw_field(random, for_grib):
    """GRIB has only regular grids on the sphere, the civil calendar, and pressures that descend."""
    shape = random.choice(["region", "globe"] + ["flat"] * (not for_grib))
    horizontal_m = random.choice([1, 1000]) if shape == "flat" else 0
    nx, ny = random.choice([2, 3, 9, 24, 45]), random.choice([2, 5, 11, 20])
    if shape == "flat":
        unit = 16000 / horizontal_m
        x, y = (_points(random, count, unit * random.randint(-40, 40), unit) for count in (nx, ny))
    else:
        # The poles have a rule of their own, and are left to the tests of accuracy.
        y = _points(random, ny, random.choice([-70, -12.5, 11]), random.choice([0.25, 1]), not for_grib)
        west = random.choice([0, -180, 20, 170, 350, -359.5, 7.5])
        x = _points(random, nx, west, random.choice([0.25, 1]), not for_grib)
        if shape == "globe":
            columns = random.choice([8, 36, 72])
            x = [west + 360 / columns * n for n in range(columns)]
    vertical = "pressure" if for_grib else random.choice(["height", "depth", "pressure", ""])
    z = _points(random, random.choice([2, 3, 7]), 100, 50) if vertical else [0.0]

    calendar = "standard" if for_grib else random.choice(CALENDARS)
    year, month, day = random.choice([(2020, 2, 28), (1999, 12, 30), (1969, 12, 30), (1900, 2, 28), (2100, 2, 28)])
    first = cftime.date2num(cftime.datetime(year, month, day, 18, calendar=calendar), SINCE_1970, calendar)
    times = _points(random, random.randint(2, 7), float(first), 3600)

    quanta = {"u": 1 / 8, "v": 1 / 8, "q": 1 / 4} | ({"w": 1 / 4096} if vertical and random.random() < 0.8 else {})
    numbers = np.random.default_rng(random.getrandbits(32))
    size = (random.choice([1, 1, 2, 3]), len(times), len(z), len(y), len(x))
    values = {name: quantum * numbers.integers(-100, 101, size) for name, quantum in quanta.items()}
    for array in values.values():
        array[numbers.random(size) < random.choice([0, 0, 0.004])] = np.nan
    descending = [random.random() < share for share in (0.2, 0.5, 1 if for_grib else 0.5)]
    radius = 0 if shape == "flat" else random.choice([6_371_229, 6_371_229, 3_389_500])
    return Field(
        [x, y, z], times, calendar, values, quanta, horizontal_m, radius, shape == "globe", vertical, descending
    )
