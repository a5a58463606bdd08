# field-30: a flux of carbon was released as the gas

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_flux_meanings.py`, `test_declared_carbon_needs_the_grams_for_each_mole_of_it`, `test_carbon_in_free_text_is_asked_about`
- Found by: an independent test of 0.16.0

**How it showed.** MiCASA's and CMIP5's maps gave 0.27 of their CO2, and `molar_mass` was refused with the advice to remove it.

**Cause.** Only the units and one phrase of the standard name were heard.

**Fix.** See [what a flux map means](../what-a-flux-map-means.md). Nitrogen and sulfur had the same fault, and are refused.
