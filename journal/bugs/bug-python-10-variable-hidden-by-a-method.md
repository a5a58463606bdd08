# python-10: `field.air_temperature` ignores a variable of that name

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_method_of_the_field_never_passes_for_a_variable`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** The variable was 280 K and listed in `scalars`, and the physics got the standard atmosphere's 251.9.

**Cause.** A method of the field hides a variable of its name.

**Fix.** A program that calls `air_temperature`, `air_density`, `height`, `surface_pressure` or `wind` is refused if the job lists a
variable of that name which neither the method nor the program reads. With no `temperature`, `tw.trace` refuses the first two for a variable
that is not listed, too.

**Cost.** Such calls are refused until they say which is meant.

**A hole in that fix.** With `wind=` given, such a call was refused if xarray could not open a file. It is now left to the program.

**Review.** An independent review tried a file that the program reads and xarray cannot.
