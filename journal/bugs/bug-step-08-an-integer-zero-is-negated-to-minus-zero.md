# step-08: an integer zero is negated to minus zero

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_types.py`, `test_a_number_is_of_the_type_that_python_gives_it`
- Found by: an independent test (step)

**How it showed.** `atan2(-max(0, x), -1.0)` gave -π. Python negates the integer 0, and gives π.

**Cause.** The chosen integer became a float with no mark.

**Fix.** Where its [marks](../python-types.md) say that a float stands for an integer, no operator makes it -0.0.

**Cost.** Two more instructions for such an operator.
