# paths-03: winds masked under the ground end particles above it

- Class: other promise
- State: open
- Test: `tests/bugs/paths-03-winds-masked-under-the-ground-end-particles-above-it.py`, expected to fail
- Found by: an independent test (paths)

**How it showed.** Pressure levels are traced by their geopotential heights, over a `ground_height`. The winds are missing under the ground, and the
heights go on below it. Every particle between the ground and the first level above it ends at once as `missing_data`.
levels.md says: "A missing value on an underground pressure level is replaced by the lowest value above it." That holds for the same
winds with `surface_pressure`, and with `level_heights` if the heights are masked too, so a file with more data loses its particles.

Promise: P103 (levels.md, "The ground").

**Cause.** src/field/heights.cpp, sample(), has nothing like Sampler::blend_above_ground(). It passes over a buried level only if its height is missing.

**Fix.** None yet. The plan is to blend above the ground with `level_heights` too.
