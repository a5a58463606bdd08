# last-03: climatologies and running sums kept their units

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_flux_wording.py`, `test_a_mean_of_amounts_needs_their_period`, `test_a_rate_with_a_sum_in_its_history_needs_the_key`
- Found by: an independent test

**How it showed.** `cdo ymonmean` of daily amounts, and CF's "mean over days", released a 31st of the mass. `ymonsum` of a rate released 31 times the mass, and `timcumsum` its running total.

**Cause.** `heed_sums_and_means` knew none of CDO's multi-year operators, and passed every "mean over". Only amounts were checked for a cumulative sum.

**Fix.** All are refused until the key `units` gives the period. The cost is that `ymonmean` of monthly amounts needs that key too, since its history does not tell them from daily ones.
