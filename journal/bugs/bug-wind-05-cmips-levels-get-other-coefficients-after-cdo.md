# wind-05: CMIP's levels get other coefficients after CDO

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_field_audit.py`, `test_hybrid_levels_that_cdo_cut_away_from_their_coefficients`
- Found by: an independent test (wind)

**How it showed.** After `cdo sellevidx,11/30`, the level labelled 0.97 was put at 423 hPa.

**Cause.** CDO keeps the first rows of `ap` and `b`. Only labels in units of pressure were held against them.

**Fix.** Labels between 0 and 1 are compared too. The old slack of a tenth would pass a cut of one level, so in CDO's files half the labels must lie within 0.6 of a layer, and all of them if the history shows a selection. After one, numbered levels must be the first.

**Cost.** Labels between 0 and 1 that are far from both `b` and `ap / p0 + b` are refused.
