# clients-28: `field.height(p)` passes over a variable `height` that the job does not list

- Class: wrong answer
- State: open
- Test: `tests/system/test_python_language.py::test_a_variable_named_height_is_not_passed_over_for_the_method` (expected to fail)
- Found by: a developer, following a lead of the review of the Python package

**How it showed.** A physics in Python meant the field's variable, and got the height above the ground.

**Cause.** The call is refused as ambiguous only if `scalars` lists the variable.

**Fix.** None is possible. The documents define `field.height(p)` as the method, and a job that means it has the same physics, files and settings as one that means the variable. So any refusal, even only for a variable on the wind's whole grid, refuses a sound job: models write their levels' heights under that name. Write `field.scalar("height", p)`.

**Cost.** None.
