# rest-01: receptors that C++ works out, such as `p.id / 100`, are divided by the whole release. Set `class_is = "receptor"`

- Class: wrong answer
- State: open
- Test: `tests/bugs/rest-01-receptors-that-cpp-computes-are-taken-for-parts.py`, expected to fail
- Found by: an independent test (rest)

**How it showed.** A C++ physics records `p.id / 100` as a grid's class, for two receptors of 100 particles each. Each footprint is divided by all 200
particles, so it is half of what the same physics gives in Python. Nothing warns. With `class_is = "receptor"` it is right, as grids.md says.

Promises: P66, P285.

**Cause.** src/export/footprint.cpp cannot tell that no C++ step changes a class, and takes the classes for parts of one footprint (fourth-01).

**Fix.** None yet. The plan is to judge a class by what every step gives it.
