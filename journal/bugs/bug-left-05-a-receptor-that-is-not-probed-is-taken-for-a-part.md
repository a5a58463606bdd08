# left-05: a receptor that is not probed is taken for a part

- Class: wrong answer
- State: open
- Test: `tests/bugs/left-05-a-receptor-that-is-not-probed-is-taken-for-a-part.py`
- Found by: a test of what the fix of [rest-01](bug-rest-01-receptors-that-cpp-computes-are-taken-for-parts.md) leaves

**How it showed.** A C++ physics gave particles 170 to 179 of 200 a second receptor. The footprints were 2.331 and 0.123, where both should be 2.454, against P66 and P285. They are right with `class_is`, for which the export asks if the second receptor has the last ten.

**Cause.** src/physics/seeds/footprint_classes.cpp tries up to seven particles. If all have the first one's class, the classes are parts.
