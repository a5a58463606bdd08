# key-over-fluxes: a key overruled what a flux map declared

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_flux_meanings.py`, `test_a_key_may_not_contradict_the_file`, `test_a_key_may_give_an_amount_only_the_time_that_it_has`
- Found by: a reading of the limits that the journal had recorded

**How it showed.** `positive = "up"` turned a map that said "down". `units = "t/year"`, EDGAR's recipe, gave a twelfth of a monthly file's mass.

**Cause.** A key replaced the header unread.

**Fix.** A key may add to the file, and settle its doubt, but not contradict it. See [what a flux map means](../what-a-flux-map-means.md). The keys `positive` and `periods` of `[field]` are not covered.

**Cost.** A wrong attribute must be corrected in the file or the Dataset.
