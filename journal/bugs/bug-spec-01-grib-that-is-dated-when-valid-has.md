# spec-01: GRIB that is dated when valid has its step added again

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_grib_codes.py::test_a_forecast_may_be_dated_by_when_it_is_valid`
- Found by: an independent test (spec)

**How it showed.** With `significanceOfReferenceTime` 2, forecasts were used a day late.

**Cause.** That octet was never read.

**Fix.** Such a date is the valid time. Local times are refused, and so are unknown codes beside a step.

**Cost.** Those are newly refused. `grib_set` mends them.
