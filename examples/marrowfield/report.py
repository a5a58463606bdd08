"""Says how long the parcels of an exported run took to change hemisphere."""

import sys

import netCDF4
import numpy as np

BANDS = ((20, 40), (10, 20), (0, 10), (-10, 0), (-20, -10), (-40, -20))


def main(path):
    with netCDF4.Dataset(path) as run:
        release_lat = run["lat"][:, 0]
        days = run["crossed_days"][:].filled(np.nan)[:, -1]
        member = run["ensemble_member"][:]
    crossed = np.isfinite(days)

    print(f"{crossed.sum()} of {len(days)} parcels changed hemisphere.\n")
    print("released at latitude   crossed   (least and most of the members)   median days to cross")
    for south, north in BANDS:
        band = (south <= release_lat) & (release_lat < north)
        shares = [crossed[band & (member == each)].mean() for each in np.unique(member)]
        median = f"{np.median(days[band & crossed]):.1f}" if (band & crossed).any() else "-"
        print(
            f"{south:>13} to {north:>3} {crossed[band].mean():>9.0%}"
            f" {min(shares):>15.0%} to {max(shares):>4.0%} {median:>32}"
        )


if __name__ == "__main__":
    main(sys.argv[1])
