# fourth-01: with sparse records, footprints are wrong for classes that particles change

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_footprint_classes.py`, `test_a_footprint_does_not_depend_on_the_records`
- Found by: an independent test (fourth)

**How it showed.** A grid's class says whether a particle is over land. Of two releases, one stays over land. The other begins and ends at
sea, and crosses an island between two records. The classes are then taken for receptors, so the time that all 100 particles
spent over land is divided by 10 of them: 13.8, where a receptor that never left the layer gives 2.45. Hourly records give 1.38,
as 0.11.0 does either way. Footprint jobs commonly record only the ends.

Promises: P66, P285. A regression.

**Cause.** src/export/footprint.cpp, Receptors::add(), judges by the records alone, but the grid sums every step.

**Fix.** Records can show that a class changes, but not that it stays. So Python's compiler says of each column whether it depends on the position, the time, the field or a keyword that a step sets. Fixed classes are receptors, and others are parts, however often they are recorded.
In C++, classes are parts unless they match the releases' numbers or may come from the seeds. Those are receptors if they are called `source` or every step is recorded, and otherwise the export asks for `class_is`.
Asking for it for every class that no record shows to change was tried, and refused sound maps of land and sea. So receptors that C++ works out itself are parts, as in 0.11.0, unless the grid says otherwise.

Two other ways were not built. The sums can disprove that a class is kept, but seldom do in a thin layer. A further sum of each step's id by class would be exact, but changes every such grid's digest, and stored jobs lack it.

**Cost.** A footprint with sparse records, whose classes look like receptors, needs `class_is` or `--class-is` if its physics is C++ or was compiled by 0.11.0. So does one in Python whose class can change, but is a column of the seeds or equals the releases' numbers. A grid has one more member, which older versions skip.
