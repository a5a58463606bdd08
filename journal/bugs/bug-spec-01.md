# spec-01: a message dated by its valid time gets its step added

- Class: wrong answer
- State: open
- Test: `tests/bugs/spec-01-grib-valid-time-gets-its-step-added.py`, expected to fail
- Found by: an independent test (spec)

**How it showed.** A GRIB 2 message may be dated by when it is valid: significanceOfReferenceTime = 2, "verifying time of forecast" (WMO code table 1.2).

Its forecast time is added all the same, so each of these 24-hour forecasts is used a day late. ecCodes 2.51 and wgrib2 date them rightly.

Promises: P318, P92, P93.

**Cause.** src/dataset/grib/scan.cpp, Scanner::take_field(), and eccodes_tasks.cpp, step_of(): octet 12 of section 1 is never read.

**Fix.** None yet. The plan is to allow only listed values of each code that bears on place, time or meaning.
