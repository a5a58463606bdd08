# client-14: convection misreads CAPE and cloud tops

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_kinds_of_quantity.py`, `test_convection_needs_joules_and_a_top_above_the_ground`
- Found by: an independent test (client)

**How it showed.** `tw.atmosphere.convection` took 1 kJ/kg for 1 J/kg, and mixed nothing. Every physics took a `cloud_top_altitude` as above the ground, and over a plateau mixed twice as high.

**Cause.** Only the built-in physics checked CAPE's units, and a field kept nothing of what a height is counted from.

**Fix.** One function judges CAPE and one the surface that a ceiling is counted from, for the built-in physics, Python and C++. A variable keeps that surface, if its standard name, long name or description gives it (`dataset/cf/datum.cpp`). The boundary layer is judged as the cloud top is. C++ is judged when it first reads the variable, so its job fails, where the others are refused at submission.

**Cost.** A stored variable has a new, skippable member. Newly refused: a cloud top or boundary layer that is said to be above the sea; and in a user's physics, CAPE in other units, and convection where z is a height for each point, as levels.md says. A ceiling that says nothing is still taken as above the ground.
