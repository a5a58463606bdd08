# gauge-04: "negative emissions" in a comment are taken for the flux's sign

- Class: other promise
- State: fixed
- Test: `tests/system/test_flux_wording.py`, `test_a_mention_of_negative_emissions_defines_no_sign`
- Found by: an independent test

**How it showed.** A map of CO2 emissions has the comment "Negative emissions were set to zero", "Negative values in the source data were set to zero" or "Includes negative emissions from BECCS".
It was refused, and offered only `positive = "down"`, which turns its sources into sinks. The true `positive = "up"` was refused as a contradiction, so the file must be edited (P485, P207).
0.16.0 takes all with `positive = "up"`, and needs no key if the comment is the file's.

**Cause.** `sign_of` (src/job/flux/meaning.cpp) rewrites "emissions" and "source" to "upward". `sign_in` pairs that with any "negative" in the clause, and the result counts as a statement, which a key may not contradict.

**Fix.** Only a few forms of sentence define a sign, such as "negative values are emissions". Any other mention raises suspicion, which either key settles.
