# user-09: the units of CAPE are not read

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_footprint_classes.py`, `test_cape_must_be_in_joules_a_kilogram`
- Found by: an independent test (user)

**How it showed.** With CAPE in kJ/kg, no particle was ever lifted.

**Cause.** `check_atmosphere()` checked the units of its other two variables only.

**Fix.** Stated units must be J/kg or m2 s-2, in any usual spelling.

**Cost.** Other units are refused. A variable without any is still taken to be in J/kg.
