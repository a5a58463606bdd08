# clients-28: `field.height(p)` passes over a variable `height` that the job does not list

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_language.py::test_a_variable_named_height_is_not_passed_over_for_the_method`, `tests/system/test_python_language.py::test_a_physics_says_which_height_it_means`, `tests/system/test_python_language.py::test_a_variable_is_not_passed_over_for_a_method_that_has_another_source`, `tests/system/test_python_language.py::test_debug_misses_a_variable_only_when_it_is_read`
- Found by: a developer, following a lead of the review of the Python package

**How it showed.** A physics in Python meant the field's variable, and got the height above the ground.

**Cause.** The call was refused as ambiguous only if `scalars` listed the variable. So it was in a job file with `air_temperature`, `air_density` and `surface_pressure`.

**Fix.** The call is refused if any of the field's files has an array of that name with two dimensions or more. The message gives both ways to say what is meant: `field.scalar("height", p)`, and `field.height(p, builtin=True)`. The second is new, since a job that means the method had no way to say so. Nothing is refused if the physics reads the variable too, or if the job names that very variable with `temperature` or `surface_pressure`. `debug` gives the tracer the compiled physics, if there is one, so it refuses the same calls.

**Cost.** A job that means the method, on files with such a variable, must add `builtin=True`. The format of a program is the same.

**Review.** An independent tester found that any `temperature` excused `field.air_density(p)`, though it says nothing about which density is meant. Now only a source of the method's own name excuses the call. Two more faults are mended. `debug` refused a physics that names a missing variable in a branch that it never takes, which 0.6.0 ran; again it fails only when the variable is read. And `tw.trace` took `field.surface_pressure(p, builtin=True)` in the message for a key of the job, and cut off `field.`.
