# tenth-04: a converted mass that grows from zero is refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_kinds_of_quantity.py`, `test_a_converted_mass_may_be_kept_as_a_rate_or_a_share`
- Found by: an independent test (tenth)

**How it showed.** A C++ seed converted kilograms to grams a second, or kept 2% of the grams. The recorded mass started at 0. The job was refused, and told to convert in the seed.

Promises: P86, P312.

**Cause.** Since the fix of intake-04, `masses_kept()` in src/physics/seeds/released_mass.cpp takes any number of the State that doubles with the release for the mass itself.

**Fix.** The numbers of a C++ State count as unconverted only if all that follow the release equal its kilograms.

**Cost.** intake-04 is open again for a rate or a share that was not converted.
