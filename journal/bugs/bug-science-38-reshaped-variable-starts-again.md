# science-38: a variable of another shape starts again

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_going_on.py::test_a_variable_of_another_shape_cannot_be_taken_up`
- Found by: an independent tester of the fixes to meshes

**How it showed.** Going on from a copy whose `mass` was by trajectory alone, or had a third dimension, gave every particle a mass of 1, with exit 0.

**Cause.** Such variables were passed over.

**Fix.** They are marked, and the job is refused if its physics takes one up. Nothing says that a value for each trajectory is the last one.

**Cost.** Each takes the room of a starting value.
