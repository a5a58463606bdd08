# nineteenth-02: a salinity in CF's units is refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_a_practical_salinity_has_either_units`; `tests/bugs/nineteenth-02-a-salinity-in-cfs-units-is-refused.py`
- Found by: an independent test (nineteenth)

**How it showed.** An array of salinities had `units = "1"`, as CF gives for practical salinity, and the physics recorded it as `psu`. The job was refused, with the advice to convert it. So was `psu` or `1e-3` that was recorded as `1`. A keyword that declares those units takes the same array. This is new with the fix of [porter-20](bug-porter-20-a-seeds-grams-are-recorded-as-kilograms.md).

**Cause.** `check_seeds` (src/physics/seeds/carry_over.cpp) asks `ratio_of_units`, to which `psu` is 1e-3 and `1` is 1. `check_units_of_one` (src/job/attributes.cpp) takes `1` for no statement.

**Fix.** `check_seeds` takes `1` for no statement, as the check of a keyword does.
