# field-37: a clear sky beside rain ends particles

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_rain_meanings.py::test_a_clear_sky_ends_no_particle`
- Found by: an independent test of 0.16.0

**How it showed.** ERA5's `cbh` is missing under a clear sky. With it as `cloud_base`, a particle in rain beside one clear point ended as `missing_data`, and its mass was neither deposited nor carried on.

**Cause.** A missing cloud base is taken for missing data.

**Fix.** The variables that the dispersion takes for `cloud_base` and `rain_top` are interpolated among the corners that have a value. With no base in any, the sky is clear, and `washout` applies. With no top in any, rain still ends the particle, since nothing says how high it reaches.

**Cost.** A physics that reads that base itself gets 10³⁰ under a clear sky.
