# tenth-04: a converted mass that grows from zero is refused

- Class: other promise
- State: open
- Test: `tests/bugs/tenth-04-a-converted-mass-that-grows-from-zero-is-refused.py`, expected to fail
- Found by: an independent test (tenth)

**How it showed.** A C++ seed converted kilograms to grams a second, or kept 2% of the grams. The recorded mass started at 0. The job was refused, and told to convert in the seed.

Promises: P86, P312.

**Cause.** Since the fix of intake-04, `masses_kept()` in src/physics/seeds/released_mass.cpp takes any number of the State that doubles with the release for the mass itself.
