# science-11: `--set physics.name` drops the parameters (also python-28)

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_nothing_ignored.py::test_naming_a_physics_drops_only_the_parameters_of_the_one_that_it_replaces`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** A half-life that was set before the name, or was in a job file that already said `atmosphere`, had no effect.

**Cause.** Setting the name erased all parameters.

**Fix.** Only the parameters of the physics that is replaced go, with `--set` and with Python's `changes`.

**Cost.** None.

**Review.** An independent review tried naming one physics and then the first again, and a parameter followed by a physics that takes none, which is refused.
