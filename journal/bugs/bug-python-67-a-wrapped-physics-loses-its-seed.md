# python-67: a physics in a `functools.partial`, or one that a step calls, loses its seed

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_language.py::test_a_physics_in_a_partial_keeps_its_seed`, `tests/system/test_python_language.py::test_a_physics_that_a_step_calls_does_not_lose_its_seed`
- Found by: a developer, following a lead of an independent tester

**How it showed.** `tw.trace(functools.partial(physics), ...)` was done, and the physics' `seed` had never run. So it was if another physics' step called it. A partial with keywords raised a bare `ValueError`.

**Cause.** Seeds, records and keywords were gathered only from steps that are themselves a `Physics`.

**Fix.** A partial without arguments stands for its physics. One with arguments is refused, with the remedy. A step that calls a physics with a seed is refused if the whole physics has no seed. If it has one, that is taken to say how particles start, and the documents say that a call runs only the steps.

**Cost.** A physics that calls another and means to leave out its seed needs a seed of its own, which may be empty. `debug` does not refuse such a call.
