# last-05: a word for soot silenced carbon

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_flux_wording.py`, `test_a_mention_of_soot_does_not_silence_carbon`
- Found by: an independent test

**How it showed.** A flux "expressed as carbon" was released as the gas if a comment mentioned BC, or its name was `flux_oc`.

**Cause.** `is_of_soot` took soot from any attribute, but looked for gases only in labels.

**Fix.** Only a label, a name or an attribute for the species shows soot. The last two yield to a label that speaks of carbon.
