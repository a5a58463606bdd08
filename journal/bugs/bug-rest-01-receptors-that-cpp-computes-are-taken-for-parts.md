# rest-01: receptors that C++ works out, such as `p.id / 100`, are divided by the whole release. Set `class_is = "receptor"`

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_footprint_classes.py`, `test_a_class_that_cpp_works_out_may_be_a_receptor_if_the_particle_carries_it`
- Found by: an independent test (rest)

**How it showed.** A C++ physics records `p.id / 100` as a grid's class, for two receptors of 100 particles each. Each footprint is divided by all 200
particles, so it is half of what the same physics gives in Python. Nothing warns. With `class_is = "receptor"` it is right, as grids.md says.

Promises: P66, P285.

**Cause.** src/export/footprint.cpp cannot tell that no C++ step changes a class, and takes the classes for parts of one footprint (fourth-01).

**Fix.** At the submission of a backward job in C++, up to seven particles are seeded, to find one whose class differs from the first's. It is then put in the first one's place, with its own id and State, and takes a step.
Land and sea follow the place. A class that the particle still has is carried by it, as `p.id / 100` is, or a number that `seed` has set. If no record changes such a class, the export asks for `class_is`. Taking it for a receptor failed (tenth-01).
All whole-numbered columns are tried, so this holds for grids that are made from the records too.

If none of the seven differs from the first, the classes are parts, as before. So are those of jobs that 0.12.0 or earlier stored.

**Cost.** Up to 22 more short-lived workers at such a submission. Classes such as `p.id % 3` now need `class_is` in C++; `"part"` gives the old result.
