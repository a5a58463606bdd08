"""One of two particles leaves a wind by its top. The job that goes on has a taller wind, and its column is half the true value, with no warning.

If it goes on in the same wind, the column is NaN. If both jobs have the taller wind, it is whole. Those are the controls.
Promise: P66, and docs/samples.md: after a particle "has left by the top, its columns are" NaN. 0.16.0 is low in the same wind too.
Cause: note_outsider in src/job/outsiders.cpp asks whether the particle is past the later job's levels. It is not, so it is only
`may_be_within`, and SampleExport::read_member then marks only empty rows, and does not warn.
"""

from gauge_lib import *

LOW, TALL = (air(top, w=-0.1) | {"top_and_bottom": "leave"} for top in (500, 200))
SAMPLE = {"name": "s", "file": text_file("lon,lat\n5,0\n"), "radius": 1e5, "window": "1d"}
RIGHT = 2e9 * 9.80665 / 1e5 / (np.pi * 1e10)


def case(first, second):
    def column():
        earlier, _ = export(
            field=first, particles={"file": text_file("lon,lat,z,mass\n5,0,55000,1e9\n5,0,95000,1e9\n")}
        )
        out, has_warned = export(
            *("--sample", "s"),
            field=second,
            time={"start": "2020-01-02", "runtime": "1d", "step": "10min"},
            particles={"from": earlier},
            sample=[SAMPLE],
        )
        ratio = xr.load_dataset(out).mixing_ratio.item() / RIGHT
        is_sound = np.isnan(ratio) or abs(ratio - 1) < 0.01 or has_warned
        return None if is_sound else f"the column is {ratio:.2f} of the true one, with no warning"

    return column


judge({"tall twice": case(TALL, TALL), "low twice": case(LOW, LOW)}, doubtful={"low, then tall": case(LOW, TALL)})
