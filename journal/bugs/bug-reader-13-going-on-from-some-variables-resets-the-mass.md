# reader-13: going on from some variables resets the mass

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_recorded_names.py`, `test_going_on_does_not_reset_a_variable_that_the_export_left_out`
- Found by: an independent test (reader)

**How it showed.** After an export without `mass`, each particle of 1,000 t went on with 1 kg.

**Cause.** The export did not say what it lacked.

**Fix.** It lists that in `tidewright_left_out`, and a physics that takes one up is refused.

**Cost.** Exports by earlier releases lack the attribute, and are still taken.
