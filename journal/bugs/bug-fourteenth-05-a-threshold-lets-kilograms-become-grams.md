# fourteenth-05: a threshold lets kilograms become grams

- Class: wrong answer
- State: open
- Test: `tests/bugs/fourteenth-05-a-threshold-lets-kilograms-become-grams.py`, expected to fail
- Found by: an independent test (fourteenth)

**How it showed.** A C++ physics kept a release's 2 kg as that very number, and recorded it as grams after a first 0. That is refused. With a threshold of 1% of the mass in its State too, it recorded 2 g.

Promises: P86, P312.

**Cause.** Since the fix of tenth-04, `masses_kept()` in src/physics/seeds/released_mass.cpp judges nothing unless every number that follows the release equals its kilograms. This is wider than what intake-04 records.
