# last-06: a file's sign convention was ignored

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_flux_wording.py`, `test_a_files_convention_is_heard_under_a_label_of_emissions`
- Found by: an independent test

**How it showed.** A file that said "Uptake is positive" was read as upward, if the label had "fire" or "emission".

**Cause.** `hear_sign` dropped all of a file's statements that it did not understand under such a label.

**Fix.** Such a statement leaves the sign in doubt if it is called a sign convention, or has both "positive" and a word for a sink. `sign_of` knows two more forms, so that "Emissions are positive" needs no key. Other free text of the file is still passed over under such a label.
