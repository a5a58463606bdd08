"""NEMO on s-coordinates, as shelf models are, labels its levels with nominal depths. The mesh file that the job names says ln_sco = 1, and has
the true depths in `gdept_0`. Likewise an atmospheric file labels its levels in metres, and lists a 3-D `altitude` among the wind's coordinates.
Both are accepted with the labels as z, so a particle gets the flow of another depth or height.

Promises: P322 (levels that are not supported are refused; docs/ocean.md lists sigma levels), P103, P93.
Cause: src/dataset/cf/levels.cpp, Levels::doubt_from(): the only 3-D rival of the labels is a variable with the standard_name "air_pressure".
The mesh file is never asked about the levels.
"""

from wind_lib import *

LABELS = [5.0, 50, 200, 500]


def shelf(share):
    """The levels lie at that share of their labels. The current is 0.01 m/s for each metre of true depth."""
    u, v, mesh = nemo(LABELS, u=lambda label: 0.01 * share * label)
    mesh["ln_sco"], mesh["ln_zco"] = np.int32(share != 1), np.int32(share == 1)
    mesh["gdept_1d"] = "z", LABELS
    mesh["gdept_0"] = ("z", "y", "x"), np.array(LABELS)[:, None, None] * np.where(mesh.glamf < 13, share, 1)
    return lambda: ends_at(trace([u, v], (11, 1.5, 20), mesh=save(mesh)), *east_of(11, 1.5, 0.2 * DAY))


def plateau(ground):
    """The wind is 1 m/s for each 500 m of altitude."""

    def altitude(d):
        return d.zh + xr.where(d.lon < 40, ground, 0) * (1 - d.zh / 10000)

    data = box(
        levels=("zh", [100.0, 1000, 3000, 6000], {"units": "m", "positive": "up"}),
        u=lambda d: altitude(d) / 500,
        v=0.0,
        altitude=altitude,
    )
    data.altitude.attrs = {"units": "m", "standard_name": "altitude"}
    return lambda: ends_at(trace(data.set_coords("altitude"), (10, 20, 2800)), *east_of(10, 20, 5.6 * DAY))


judge({"NEMO on z": shelf(1), "no terrain": plateau(0)}, {"NEMO on s": shelf(0.1), "a plateau": plateau(2000)})
