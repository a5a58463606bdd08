# sixth-05: some sound masses are refused, such as those in `kg CO2`

- Class: other promise
- State: open
- Test: `tests/bugs/sixth-05-sound-masses-are-refused-with-releases.py`, expected to fail
- Found by: an independent test (sixth)

**How it showed.** With releases, these sound physics are refused, which 0.11.0 traced rightly:

- one whose `seed` gives each particle its own mass in grams (a raindrop's 0.02 g), where the release has no mass at all. With 50 g it passes;
- one whose mass is in kilograms, spelt "kg CO2", "kgC" or "Kg".

Promises: P86, P312. Regressions.

**Cause.** src/physics/seeds/released_mass.cpp, check_released_mass() takes every Python keyword `mass` as taken up from the release, even from its
default of 1 kg, and judges by the size of one record. A second probe with another mass would show whether it depends on it.

**Fix.** None yet. The plan is to mend the function that the cause names.
