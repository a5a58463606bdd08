# python-02: `changes` to a Python physics are ignored

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_changes_reach_a_python_physics`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** `tw.trace(f, ..., changes={"physics.parameters.k": 5.0})` traced with the default. `physics.name` and unknown keys
vanished too.

**Cause.** The physics was compiled before the changes were applied, and the compiled program then replaced the whole section.

**Fix.** Changes to `[physics]` and `[field]` are applied first. The section's other keys stay, so that the program checks them, in `submit`
and `reference` too. A change to `count`, `region` or `file` that seeds would replace is refused.

**Cost.** None.
