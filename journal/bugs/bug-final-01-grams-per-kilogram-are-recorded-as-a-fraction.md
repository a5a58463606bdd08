# final-01: a seed's grams per kilogram are recorded as a fraction

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_starting_units.py`
- Found by: an independent test (final)

**How it showed.** A keyword had no declared units, and `record` gave it in `1`, CF's units for a specific humidity or a mole fraction. An array of 8 `g/kg` was recorded as 8, and not as 0.008. So it was with `%`, `ppm` and `1e-6`, and the other way round. docs/python.md says that such an array is refused (P70), and it is if `kg/kg` stands for `1`.
Units that are numbers, such as `1e-6` or `0.01`, were refused until the fix of [nineteenth-02](bug-nineteenth-02-a-salinity-in-cfs-units-is-refused.md). The others passed before it too.

**Cause.** `check_seeds` (src/physics/seeds/carry_over.cpp) passed every pair of units of which one is `1`, though only a salinity needs that. And `ratio_of_units` (src/job/unit_spellings.cpp) knows no factor between `1` and `g/kg`, `%` or `ppm`, nor between `ppm` and `mol/mol`.

**Fix.** Only `1e-3` and `psu` pass for `1`. Other units that are numbers are refused again.

**Fixed in 0.14.0.** Units are [compared by their declarations](../units-by-declaration.md).
