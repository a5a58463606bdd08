# tenth-01: a flag that stays set is taken for a receptor

- Class: wrong answer
- State: open
- Test: `tests/bugs/tenth-01-a-flag-that-stays-set-is-taken-for-a-receptor.py`, expected to fail
- Found by: an independent test (tenth)

**How it showed.** A C++ physics split a footprint by whether a particle had been over land, and recorded every step. Four particles stayed at sea, and one over land. The part for land was five times too large. It is right with the seed on land first, and in 0.11.0.

Promises: P66, P189, P285.

**Cause.** Since the fix of rest-01, `carried_columns()` in src/physics/seeds/footprint_classes.cpp tries another particle in the place of the first, but never the reverse. A flag that steps set and never clear passes that trial.
