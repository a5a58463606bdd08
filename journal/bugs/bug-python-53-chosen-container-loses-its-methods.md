# python-53: a container's own `in`, `+` and truth are lost once it is chosen per particle

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_language.py::test_a_container_that_is_chosen_per_particle_does_not_lose_its_own_methods_in_silence`
- Found by: an independent tester of the fixes to Python and files

**How it showed.** After `band = EAST if p.id else WEST`, or with `BANDS[p.id]`, `p.x in band` ignored the class's `__contains__`. `+` joined the tuples, and `if band` was always true.

**Cause.** Where paths meet, and in a table, any subclass became a plain tuple, list or dict.

**Fix.** It becomes one that refuses each special method that any of the classes had of its own. Its elements can still be used.

**Cost.** A table of such rows is compiled as a chain of choices, so it cannot be very long.
