# air-07: an inert gas's footprint was cut short by deposition

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_air.py`, `test_an_inert_footprint_is_not_cut_short_by_deposition`
- Found by: an independent test of 0.16.0

**How it showed.** With the advised `weight_is = "factor"`, the footprint was 0.45 of the truth in rain, and 0.05 beside dust.

**Cause.** Deposition stops a particle that is used up, and settling moves it.

**Fix.** An unweighted footprint of settling particles is refused. So is one whose records show a particle that was used up while it still counted. The advice is now to trace without deposition.

**Cost.** Such an export reads the records.
