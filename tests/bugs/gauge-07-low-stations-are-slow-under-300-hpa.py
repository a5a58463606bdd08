"""96,000 rows of stations at 100 m make a job of 20 members take 10 to 20 times as long if its levels end at 300 hPa, and not at 200.

It counts processor time, which includes only `reference`.
Promise: P536. 0.16.0 takes the same time for both.
Cause: height_min is 0 for such a top, so check_stations in src/physics/seeds/station_check.cpp tries 19 points of every row, at two times,
in every member and window, on one thread.
"""

from gauge_lib import *

places = np.random.default_rng(0).uniform([2, -8], [18, 8], (2000, 2))
ROWS = text_file(pd.DataFrame(places, columns=["lon", "lat"]).assign(height=100).to_csv(index=False))


def seconds(top):
    field = air(top, times=pd.date_range("2020-01-01", periods=49, freq="h"), spacing=0.5)
    before = os.times().children_user
    export(
        *("--sample", "s"),
        field=field | {"files": [field["files"]] * 20},
        time={"runtime": "2d", "step": "10min"},
        release=[{"name": "a", "place": [5, 0], "height": 10, "mass": 1.0, "count": 20}],
        sample=[{"name": "s", "file": ROWS, "radius": 2e4, "window": "1h"}],
    )
    return os.times().children_user - before


control = seconds(200)
taken = seconds(300)
print(f"up to 200 hPa: {control:.1f} s; up to 300 hPa: {taken:.1f} s")
sys.exit(1 if taken > 3 * control + 1 else 0)
