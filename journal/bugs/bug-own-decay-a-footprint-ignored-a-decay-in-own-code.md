# own-decay: a footprint ignored a decay in the physics' own code

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_air.py`, `test_a_footprint_does_not_pass_over_a_decay_in_the_physics_own_code`
- Found by: a reading of the limits that the journal had recorded

**How it showed.** With `p.mass *= exp(-rate * dt)`, an unweighted footprint was the inert one, 1.58 times the gas's, in silence.

**Cause.** Decay was known only by a parameter's name.

**Fix.** The export reads the records. It refuses if an amount falls, or a pure number that starts at 1 and never rises, unless the grid has `weight_is = "factor"`. A decay that is not recorded, or is in a pure number that starts elsewhere, is not seen.

**Cost.** An unweighted footprint of a physics that records such a variable reads the records.
