# sixth-05: some sound masses are refused, such as those in `kg CO2`

- Class: other promise
- State: fixed
- Test: `tests/system/test_kinds_of_quantity.py`, `test_a_mass_of_the_physics_own_or_in_kilograms_of_something_is_taken`
- Found by: an independent test (sixth)

**How it showed.** With releases, a physics was refused if its `seed` set its own mass of 0.02 g, or if its mass was in "kg CO2", "kgC" or "Kg". 0.11.0 traced them rightly.

**Cause.** The fix of client-13 judged by the size of one record, and knew few spellings.

**Fix.** Before a refusal, the particle is seeded again with twice the release's mass. If its record stays the same, the mass is the physics' own. A unit of mass may name its substance.

**Cost.** A physics that records 0 at first, and only later takes up the kilograms as grams, was not noticed: intake-04.
