# last-07: a sign key overruled some of a wind's files

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_dispersion_inputs.py`, `test_a_key_may_not_contradict_one_file_of_several`
- Found by: an independent test

**How it showed.** `positive` under `[field]` turned a declared heat flux round, if another file declared no sign.

**Cause.** The key was held only to `counts_upward`, which is empty when files differ.

**Fix.** `read_flux_keys` holds it to each file's decision too.
