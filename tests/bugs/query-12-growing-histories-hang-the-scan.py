"""A scan whose condition looks back by each lag in turn, up to the allowed 900, hangs for minutes with no word.

    max([p.x - p.history("x", lag)[0] for lag in range(1, 901)]) > 0.5

The same condition with its lags in descending order is answered in seconds.

Promise: P278 (a history of up to 900), P280 (a condition that costs too much fails).
Cause: python/tidewright/language/conditions.py: _Test.get raises _NeedsMore for each longer history, and
compile_condition starts again from nothing, 900 times. The time grows with the cube of the longest lag.
"""

from query_lib import *

import time

CONDITION = 'max([p.x - p.history("x", lag)[0] for lag in %s]) > 0.5'
with cluster() as lab:
    job = done(lab, jet())
    began = time.monotonic()
    code, wanted, said = attempt("scan", job.id, CONDITION % "range(900, 0, -1)")
    took = time.monotonic() - began
    if code != 0:
        unfit(f"the control, with descending lags, failed: exit {code}: {said[-200:]}")
    patience = max(60, 15 * took)
    code, got, said = attempt("scan", job.id, CONDITION % "range(1, 901)", timeout=patience)
if code == 2 or (code == 0 and got == wanted):
    print("FIXED: the scan was answered or refused")
    sys.exit(0)
print(
    f"BUG: {f'no answer in {patience:.0f} s' if code is None else f'exit {code}, or other rows'}; "
    f"with the lags in descending order it took {took:.1f} s"
)
sys.exit(1)
