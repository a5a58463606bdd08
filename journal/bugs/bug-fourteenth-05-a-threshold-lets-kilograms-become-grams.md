# fourteenth-05: a threshold lets kilograms become grams

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_kinds_of_quantity.py`, `test_and_a_mass_beside_its_threshold`
- Found by: an independent test (fourteenth)

**How it showed.** A C++ physics kept a release's 2 kg as that very number, and recorded it as grams after a first 0. That is refused. With a threshold of 1% of the mass in its State too, it recorded 2 g.

Promises: P86, P312.

**Cause.** Since the fix of tenth-04, `masses_kept()` in src/physics/seeds/released_mass.cpp judges nothing unless every number that follows the release equals its kilograms. This is wider than what intake-04 records.

**Fix.** If the first record is 0 and the State does not decide, `submit` follows the first particle for up to 256 steps or 24 snapshots, to its greatest recorded mass. The job is refused if that is the release's very number, or is read from where the seed put that number. The same must hold for twice the mass.
Refusing every State that keeps the kilograms was rejected: the sound rates of tenth-04 keep them too.

**Cost.** Such a submission starts one or two more workers, and reads the wind along that particle's way. A sound physics whose greatest grams happen to equal its kilograms is refused. A mass that shows only later is left to [intake-04](bug-intake-04-kilograms-become-grams-if-the-first-record-is-zero.md).
