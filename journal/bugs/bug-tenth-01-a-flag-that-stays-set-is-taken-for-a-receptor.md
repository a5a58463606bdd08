# tenth-01: a flag that stays set is taken for a receptor

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_footprint_classes.py`, `test_a_class_that_cpp_works_out_may_be_a_receptor_if_the_particle_carries_it`
- Found by: an independent test (tenth)

**How it showed.** A C++ physics split a footprint by whether a particle had been over land, and recorded every step. Four particles stayed at sea, and one over land. The part for land was five times too large. It is right with the seed on land first, and in 0.11.0.

Promises: P66, P189, P285.

**Cause.** Since the fix of rest-01, `carried_columns()` in src/physics/seeds/footprint_classes.cpp tries another particle in the place of the first, but never the reverse. A flag that steps set and never clear passes that trial.

**Fix.** The trial goes both ways, so that flag is a part again. That is not enough for one that is set only near the ground, or after an hour: no trial of one step tells it from a receptor. So a class that passes is no longer taken for a receptor. The export asks for `class_is`, unless the class follows the seeds' own values.

**Cost.** Such a flag needs `class_is = "part"` if it changes in no record, and `p.id / 100` needs `"receptor"`. Up to seven more short-lived workers at submission.
