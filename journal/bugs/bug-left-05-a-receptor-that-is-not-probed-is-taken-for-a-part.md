# left-05: a receptor that is not probed is taken for a part

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_footprint_classes.py`, `test_a_receptor_whose_particles_are_not_tried_needs_a_word_too`
- Found by: a test of what the fix of [rest-01](bug-rest-01-receptors-that-cpp-computes-are-taken-for-parts.md) leaves

**How it showed.** A C++ physics gave particles 170 to 179 of 200 a second receptor. The footprints were 2.331 and 0.123, where both should be 2.454, against P66 and P285. They are right with `class_is`, for which the export asks if the second receptor has the last ten.

**Cause.** src/physics/seeds/footprint_classes.cpp tries up to seven particles. If all have the first one's class, the classes are parts.

**Fix.** That guess is gone. A column in which all those particles agree counts as one that may be carried. If the records then show several classes, and none changes, the export asks for `class_is`.

**Cost.** Land and sea need `class_is = "part"` if the few that are tried are all at sea, some others are not, and no record shows a crossing. A backward C++ job with a whole-numbered column starts one more short-lived worker.
