# gauge-02: soil organic carbon passes for soot

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_flux_wording.py`, `test_only_soot_passes_as_its_own_carbon`
- Found by: an independent test

**How it showed.** A respiration map has a `standard_name` with `expressed_as_carbon`, and the `long_name` "Heterotrophic respiration of soil organic carbon". It released 0.27 of its CO2, with no warning (P487).
With the right `molar_mass = 44.01` it was refused, and the first advice was to remove that key.
0.16.0 is right: it asks for the key, and takes it.

**Cause.** `is_soot` in `hear_basis` (src/job/flux/meaning.cpp) skips every remark on carbon once any of the variable's texts has "organic carbon", " oc " or " bc ". So free text silences a declaration.

**Fix.** Only a declaration's own words can say that it is an aerosol's. In free text, "organic carbon" is soot only at the start of its phrase, and if no label suggests a gas. A `long_name` of carbon under a standard name of the gas is asked about.
