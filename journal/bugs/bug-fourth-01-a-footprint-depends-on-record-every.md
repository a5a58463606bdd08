# fourth-01: with sparse records, footprints are wrong for classes that particles change

- Class: wrong answer
- State: open
- Test: `tests/bugs/fourth-01-a-footprint-depends-on-record-every.py`, expected to fail
- Found by: an independent test (fourth)

**How it showed.** A grid's class says whether a particle is over land. Of two releases, one stays over land. The other begins and ends at
sea, and crosses an island between two records. The classes are then taken for receptors, so the time that all 100 particles
spent over land is divided by 10 of them: 13.8, where a receptor that never left the layer gives 2.45. Hourly records give 1.38,
as 0.11.0 does either way. Footprint jobs commonly record only the ends.

Promises: P66, P285. A regression.

**Cause.** src/export/footprint.cpp, Receptors::add(), judges by the records alone, but the grid sums every step.

**Fix.** None yet. The plan is to judge from every step whether particles keep their class.
