# sixth-01: in C++, an unused column of seeds can make receptors of classes such as land and sea

- Class: wrong answer
- State: open
- Test: `tests/bugs/sixth-01-an-unused-column-of-seeds-makes-land-and-sea-receptors.py`, expected to fail
- Found by: an independent test (sixth)

**How it showed.** A C++ physics records `land`, which it works out from the position, and a footprint has that class. One of ten particles stays
over land. The footprints are 0.9 and 0.1 of the whole, as they must be. Give the seeds any further column of numbers, even one that the
physics never reads, and they silently become 1 and 1: land's is ten times too large. 0.11.0 gives 0.9 and 0.1.
So do two releases, if the one at sea happens to be listed first.

Promises: P66, P285; grids.md: "land and sea are parts", and in C++ only "the seeds' own values can be receptors by themselves".

**Cause.** src/export/footprint.cpp, kind_of_steady_classes(): may_be_given holds for any column of the seeds, whatever its values, and with
a record at every step that decides for receptors without asking.

**Fix.** None yet. The plan is to judge a class by what every step gives it.
