# last-04: a mean of daily totals was refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_flux_wording.py`, `test_a_mean_of_daily_totals_keeps_its_units`
- Found by: an independent test

**How it showed.** A monthly mean of daily totals in `g m-2 day-1` was refused as a sum, and the advice led to a 31st of the mass. The fix of gauge-01 brought this in, and no release had it.

**Cause.** `heed_sums_and_means` saw the sum in `cell_methods`, and ignored the mean after it.

**Fix.** After a later mean, the units are not held to the record's period. "sum within days" with units for a day needs no key. Other forms need the key `units`, since they do not say what period was summed.
