"""Under top_and_bottom = "leave", on levels up to 300 hPa, a product is NaN once a particle has left by a side.

The particle stays 50 m above the ground, and the grid lies within the wind, so nothing is unknown. In the controls the wind
reaches 200 hPa, or reflects. All three have the same trajectory.
Promise: P493, and docs/emissions.md: NaN "if its lost particles may have met the flux". 0.16.0 gives the right value.
Cause: Losses::add counts every departure as past the levels if the grid has layers, and height_min puts such a top at the ground.
"""

from gauge_lib import *

FLUX = text_file(
    tomli_w.dumps({"flux": {"a": {"files": [save(flux_map(1e-9, {"units": "kg m-2 s-1"}))], "variable": "co2"}}}),
    ".toml",
)


def case(top, walls):
    def product():
        out, _ = export(
            *("--grid", "g", "--as", "footprint", "--times-flux", FLUX),
            field=air(top, u=10.0) | {"top_and_bottom": walls},
            time={"runtime": "-2d", "step": "10min"},
            release=[{"name": "tower", "place": [10, 2], "height": 50, "count": 2}],
            grid=[{"name": "g", "x": [4, 8, 4], "y": [0, 4, 1], "z": [0, 100], "vertical": "height"}],
        )
        value = xr.load_dataset(out).mixing_ratio.item()
        return None if value > 0 else f"the product is {value}"

    return product


judge(
    {"up to 200 hPa": case(200, "leave"), "reflected": case(300, "reflect")},
    sound={"up to 300 hPa": case(300, "leave")},
)
