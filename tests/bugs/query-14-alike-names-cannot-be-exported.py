"""A done job cannot be exported as NetCDF or Zarr, nor opened in Python, if 30 recorded names differ only outside ASCII.

Names in Greek, Cyrillic or Chinese of one length all become the same row of `_`. Each gets one more `recorded_` than the
last, so the 30th has over 255 characters, which neither format takes. `submit` accepts the job, and it is traced in full.

Promise: P271, P264 (1,024 recorded variables), P58, P68.
Cause: src/export/layout.cpp free_name repeats the prefix without bound.
"""

from query_lib import *

PHYSICS = """import tidewright as tw
@tw.physics()
def step(p, field, dt):
    tw.rk4(p, field, dt)
@step.record
def _(p, field):
    return %r
"""
with cluster() as lab:
    for count, control in [(5, True), (32, False)]:
        Path("names.py").write_text(PHYSICS % {f"c_{chr(0x430 + n)}": float(n) for n in range(count)}, "utf-8")

        def values(out):
            dataset = tw.open_dataset(done(lab, jet(2, physics={"source": "names.py"})).export(out))
            return sorted(float(each[0, 0]) for each in dataset.data_vars.values() if each.long_name.startswith("c_"))

        for out in [f"{count}.nc", f"{count}.zarr"]:
            case(out, np.arange(count), lambda: values(out), control=control)
verdict("a job with 32 names in Cyrillic is traced, but cannot be exported")
