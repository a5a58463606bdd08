# query-12: growing histories hang a scan

- Class: hang or crash
- State: open
- Test: `tests/bugs/query-12-growing-histories-hang-the-scan.py`, expected to fail
- Found by: an independent test (query)

**How it showed.** A scan whose condition looks back by each lag in turn, up to the allowed 900, hangs for minutes with no word.

    max([p.x - p.history("x", lag)[0] for lag in range(1, 901)]) > 0.5

The same condition with its lags in descending order is answered in seconds.

Promise: P278 (a history of up to 900), P280 (a condition that costs too much fails).

**Cause.** python/tidewright/language/conditions.py: _Test.get raises _NeedsMore for each longer history, and
compile_condition starts again from nothing, 900 times. The time grows with the cube of the longest lag.

**Fix.** None yet. The plan is to catch every failure of a scribe, and bound what input may cost.
