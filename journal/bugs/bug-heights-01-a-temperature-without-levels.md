# heights-01: a `temperature` without levels is read as if it had them, and a potential one as the air's

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_heights_in_doubt.py::test_the_temperature_must_be_the_airs_own_on_levels`
- Found by: an independent review

**Closed** by refusing both. One without levels is still taken where no column is computed from it.

**How it showed.** With `temperature = "t2m"` and a ground, 0.10.0's `reference` and `reference --fast` gave different digests. A vertical wind in m/s ended 1,500 m out, and 370 m with a potential temperature.

**Cause.** Altitudes and omega read a level after another from the brick, and so ran on into other variables or unwritten memory. Only the units were checked.
