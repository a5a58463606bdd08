# field-44: the advice for a flux of carbon doubled ethanol

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_flux_meanings.py`, `test_declared_carbon_needs_the_grams_for_each_mole_of_it`, `test_a_product_of_ethanols_carbon_is_in_the_ppm_of_ethanol`
- Found by: an independent test of 0.16.0

**How it showed.** Told to add the gas's molar mass, a user released twice the ethanol.

**Cause.** The key is the grams for each mole of carbon, and the advice was worded as for moles.

**Fix.** It says so, with ethanol as an example. A product took the same key for the gas's molar mass, which doubled its ppm; it now does so only for gases of one carbon atom.
