# field-41: a molar mass in kg/mol was taken for g/mol

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_flux_meanings.py`, `test_a_molar_mass_is_in_grams`
- Found by: an independent test of 0.16.0

**How it showed.** `molar_mass = 0.04401` put a flux and a sample out by 1,000.

**Cause.** It only had to be above 0.

**Fix.** One rule, from 1 to 2000, holds for fluxes, samples and exports.
