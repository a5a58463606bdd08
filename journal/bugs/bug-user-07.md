# user-07: the sample on the page for Parcels' users reads the field off the path

- Class: wrong answer
- State: open
- Test: `tests/bugs/user-07-the-parcels-pages-sample-is-off-the-path.py`, expected to fail
- Found by: an independent test (user)

**How it showed.** docs/from-parcels.md translates a Parcels kernel that samples the temperature, and runs it after `tw.rk4`.
It then reads the field at the particle's new place but the step's old time, where the particle never was.
A temperature that the current carries along, which Parcels 3's kernel gives as constant, is off by one step's travel in every record.
The page says that the answers are Parcels'. No page warns that `p.time` lags the position after `tw.rk4`.

This script runs the page's own kernels and its own list of them, so it passes if either the page or the program is mended.

Promises: P300, P57.

**Cause.** docs/from-parcels.md. `tw.rk4` moves the particle at once and leaves `p.time`, which `field.NAME[p]` uses.
The parts in python/tidewright/atmosphere.py know this, and read at `p.time + dt`.

**Fix.** None yet. The plan is to carry each number's type through merges, and bind calls as Python does.
