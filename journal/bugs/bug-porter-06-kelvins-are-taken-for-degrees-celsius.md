# porter-06: kelvins are taken for degrees Celsius

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_units_may_be_spelt_as_pint_does`; `tests/bugs/porter-06-kelvins-are-taken-for-degrees-celsius.py`
- Found by: an independent test (porter)

**How it showed.** A keyword was declared in `degC`, and its starting values came from an array in `degK`, as NOAA's reanalyses spell kelvins. The result had 288.15 degC, against P70 and docs/python.md. So it is with `degF`. An array in `K` is refused. Likewise a seed at 10 `degrees_west` started at 10 degrees east.

**Cause.** `check_units_of_one()` (src/job/attributes.cpp) takes any two units with "deg" in them for the same. That is meant for longitudes and latitudes.

**Fix.** `are_other_degrees()` tells the scales of temperature apart, west and south from east and north, and rates such as `degC/s` from `degC/day`. Such an array is refused.

**Cost.** None for sound input. Plain `degrees` still passes for any scale, since it names none.
