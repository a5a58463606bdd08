# wind-15: a sea's depths called z point up

- Class: wrong answer
- State: fixed in part: a salinity on the same levels is not taken for a sign of the sea
- Test: `tests/system/test_signs_in_conflict.py`, `test_a_bare_z_that_is_described_as_the_seas`
- Found by: an independent test (wind)

**How it showed.** Rising water sank.

**Cause.** Only the wind's standard_name and the word "depth" showed a sea.

**Fix.** The descriptions of z and of the wind now veto too. A salinity beside them is still not heard: inference from neighbouring variables has no end.

**Cost.** Such files need `z_positive`.

**What is left.** The only general rule is to refuse every bare `z` under a bare `w`. Without the salinity the file is a sound box of air, which docs/levels.md promises to read and `test_on_trust_a_bare_w_runs_along_a_bare_z` holds. So it stays open.
