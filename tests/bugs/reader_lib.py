"""ICON's output on a regular grid, with winds whose paths have a closed form."""

from wind_lib import DAY, EAST, HOURS, NORTH, SPEED, np, xr

LAYERS = 12
START = (3, 45, 2500)
END_Z = 500 + 2000 * np.exp(1e-5 * DAY)


def icon(top=12000.0, uuid="11111111-1111-1111-1111-111111111111"):
    """The ground is at 500 m. u is 1 m/s for each km above the sea, and w 1 cm/s for each km above the ground."""
    ground = np.full((16, 21), 500.0)
    faces = ground + (top - ground) * np.linspace(1, 0, LAYERS + 1)[:, None, None]
    middles = (faces[1:] + faces[:-1]) / 2
    numbered = {"standard_name": "height", "long_name": "generalized_height", "axis": "Z"}
    data = xr.Dataset(
        coords={
            "time": ("time", [0.0, 24, 48], HOURS | {"standard_name": "time"}),
            "lon": ("lon", np.arange(0.0, 21), EAST),
            "lat": ("lat", np.arange(40.0, 56), NORTH),
            "height": ("height", np.arange(1.0, LAYERS + 1), numbered),
            "height_2": ("height_2", np.arange(1.0, LAYERS + 2), numbered),
        },
        attrs={"title": "ICON simulation", "uuidOfVGrid": uuid},
    )
    for name, level, values, meaning in (
        ("u", "height", middles / 1000, "eastward_wind"),
        ("v", "height", 0 * middles, "northward_wind"),
        ("w", "height_2", (faces - 500) * 1e-5, "upward_air_velocity"),
    ):
        data[name] = (
            ("time", level, "lat", "lon"),
            np.stack([values] * 3).astype("f4"),
            SPEED | {"standard_name": meaning},
        )
    data["z_ifc"] = (
        ("height_2", "lat", "lon"),
        faces.astype("f4"),
        {"units": "m", "long_name": "geometric height at half level center"},
    )
    data["z_mc"] = (
        ("height", "lat", "lon"),
        middles.astype("f4"),
        {"units": "m", "long_name": "geometric height at full level center"},
    )
    data["topography_c"] = ("lat", "lon"), ground.astype("f4"), {"units": "m"}
    return data
