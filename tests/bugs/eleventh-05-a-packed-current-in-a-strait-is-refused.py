"""A sound tide in straits one cell wide is refused after `ncpdq`, though no value is missing. The land has a current of 0.

Some value in some strait happens to be the middle of the range. The more snapshots there are, the surer that is.

Promises: P93. A regression from the fix of wind-60.
Cause: src/dataset/cf/vetting.cpp, sticks_out() condemns one code by the four beside it in its row, and ignores its column.
"""

from wind_lib import *

if not shutil.which("ncpdq"):
    no_verdict("ncpdq is not installed")


def case(phase, fill):
    def tide(d):
        is_sea = (abs(d.lat - 5) > 2) | (abs(d.lon % 2 - 1) < 0.01)
        return is_sea * (0.3 + 0.6 * np.sin(d.time / 1.977 + d.lat / 3 + phase) + 0.02 * np.sin(d.lon))

    def run():
        data = box(hours=np.arange(241), lon=np.arange(0, 10, 0.1), lat=np.arange(0, 10, 0.1), u=0.0, v=tide)
        data.v.encoding["_FillValue"] = fill
        subprocess.run(["ncpdq", plain := save(data), packed := new(".nc")], check=True, capture_output=True)
        truth = trace(plain, (5, 3.5), time={"runtime": "10d"}).iloc[-1]
        try:
            return ends_at(trace(packed, (5, 3.5), time={"runtime": "10d"}), truth.x, truth.y)
        except RuntimeError as failure:
            if "_FillValue" not in str(failure):
                raise
            return "fails on the way, for a value that may be missing"

    return run


judge(
    {"a _FillValue that can be packed": case(0, -32767.0)},
    sound={f"a _FillValue of 1e20, phase {phase}": case(phase, 1e20) for phase in range(4)},
)
