# paths-03: winds masked under the ground end particles above it

- Class: other promise
- State: fixed
- Test: `tests/system/test_harmless_gaps.py`, `test_a_wind_that_is_missing_under_the_ground_is_that_above`
- Found by: an independent test (paths)

**How it showed.** Pressure levels are traced by their geopotential heights, over a `ground_height`. The winds are missing under the ground, and the
heights go on below it. Every particle between the ground and the first level above it ends at once as `missing_data`.
levels.md says: "A missing value on an underground pressure level is replaced by the lowest value above it." That holds for the same
winds with `surface_pressure`, and with `level_heights` if the heights are masked too, so a file with more data loses its particles.

Promise: P103 (levels.md, "The ground").

**Cause.** src/field/heights.cpp, sample(), has nothing like Sampler::blend_above_ground(). It passes over a buried level only if its height is missing.

**Fix.** A sample that comes out missing is made again, with each buried corner given the lowest value above it. A level counts as buried up to 30 m above `ground_height`, since files are masked by pressure.

**Cost.** Samples that were numbers keep their bits. One beside the ground that needs this reads its columns again; that was not timed.
