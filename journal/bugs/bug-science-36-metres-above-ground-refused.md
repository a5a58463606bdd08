# science-36: a boundary layer in "m AGL" is refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_well_mixed_columns.py::test_metres_may_say_that_they_are_above_the_ground`
- Found by: a developer, trying to break the fix of science-13

**How it showed.** A physics that used `tw.atmosphere.boundary_layer` failed on a variable in "m AGL" or "metres above ground level", which 0.4.0 traced rightly.

**Cause.** The check of science-13 knew only bare units.

**Fix.** Words that say "above the ground" may follow the unit. "m asl" is still refused.

**Cost.** None.
