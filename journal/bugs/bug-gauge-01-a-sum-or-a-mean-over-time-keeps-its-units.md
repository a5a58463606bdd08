# gauge-01: a sum or a mean over time is read by its old units

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_flux_wording.py`, `test_a_sum_has_a_rates_units_only_if_their_time_is_its_period`
- Found by: an independent test

**How it showed.** `cdo monsum` of a map in g m-2 day-1 released 31 times its mass, `cdo yearsum` of one in g m-2 month-1 11.8 times, and `cdo monmean` of daily amounts in g m-2 a 31st (P486). There was no warning.
CDO keeps the units, but each file says `time: sum` or `time: mean`, and has bounds. `cdo yearsum` of monthly tonnes without bounds is 9% too high, since its bounds end on 1 December.
0.16.0 has it too.

**Cause.** `check_kind_of_total` (src/job/flux/meaning.cpp) holds `time: sum` only against units that end in seconds, and `time: mean` against none.

**Fix.** A sum in a rate's units must last their time, and a mean of amounts needs their period in `units`. CDO's history raises the same doubt. Bounds from January to December's label are refused with `start` and `every`.
