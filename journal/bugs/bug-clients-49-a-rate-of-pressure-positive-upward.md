# clients-49: "positive upward" on a wind in Pa/s is passed over

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_misread.py::test_a_rate_of_pressure_that_is_positive_upward`
- Found by: an independent review

**How it showed.** A wind in Pa/s with `positive = "up"`, or "positive upward" in its `long_name`, was traced as positive downward, with no word. If it had been negated, rising air sank.

**Cause.** A rate of pressure was always taken to run along its axis.

**Fix.** The contradiction is refused, and no wind is turned. None of the real models' files that the project is checked against has it. A mere name, such as "upward air velocity", is still passed over in Pa/s, since omega may be given it loosely.

**Cost.** A true omega with such a label needs `positive = "down"`.
