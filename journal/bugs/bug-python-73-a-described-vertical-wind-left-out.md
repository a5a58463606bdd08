# python-73: a vertical wind that is described as one is left out

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_the_vertical_wind_is_found_by_its_older_standard_names`, `tests/system/test_trace_arguments.py::test_a_vertical_wind_of_unknown_name_is_not_left_out_silently`, `tests/system/test_trace_arguments.py::test_other_vertical_quantities_are_no_reason_to_ask_for_the_wind`, `tests/system/test_trace_arguments.py::test_a_pressure_is_not_taken_for_a_vertical_wind`
- Found by: an independent tester of the clients

**How it showed.** Particles kept their level beside a variable in Pa/s with the standard name `omega`, or one called `VVEL` and described as "Vertical velocity". It is a hole beside python-05.

**Cause.** Two of CF's aliases were not known, and only variables of the usual names were looked at.

**Fix.** The aliases are known. If no vertical wind is found for a flow with levels, but a variable's axes, units and name or description are those of one, `wind` must be given. With no description, units of pascals per time are enough.

**Cost.** To trace on a level beside such a variable needs `wind=`.

**Review.** An independent tester found that a pressure in "pascal" was refused, as "pa" per "s". The units must now show a rate. `VerticalVelocity` and `vertVelocityTop` were still left out, and are now asked about. One with no such sign is [python-79](bug-python-79-a-vertical-wind-with-no-sign.md).
