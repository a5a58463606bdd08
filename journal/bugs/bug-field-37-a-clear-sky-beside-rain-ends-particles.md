# field-37: a clear sky beside rain ends particles

- Class: wrong answer
- State: open
- Test: `tests/bugs/field-37-a-clear-sky-beside-rain-ends-particles.py`
- Found by: an independent test of 0.16.0

**How it showed.** ERA5's `cbh` is missing under a clear sky. With it as `cloud_base`, a particle in rain beside one clear point ended as `missing_data`, and its mass was neither deposited nor carried on.

**Cause.** A missing cloud base is taken for missing data.

**Why it is open.** No fix has been tried.
