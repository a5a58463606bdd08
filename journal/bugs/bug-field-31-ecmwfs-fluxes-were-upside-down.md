# field-31: ECMWF's fluxes were upside down once converted

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_flux_meanings.py`, `test_a_sign_in_doubt_is_asked_for`
- Found by: an independent test of 0.16.0

**How it showed.** CAMS's respiration, converted from GRIB as advised, became uptake.

**Cause.** The header was silent, and silence meant upward.

**Fix.** Any trace of GRIB or ECMWF leaves the sign in doubt, unless it is declared or of fires. The advice for GRIB names the key. See [what a flux map means](../what-a-flux-map-means.md).
