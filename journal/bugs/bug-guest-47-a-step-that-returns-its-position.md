# guest-47: a `step` that returns its new position is accepted, and moves nothing

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_compiling.py::test_a_function_that_returns_what_it_should_have_set_is_refused`, `tests/system/test_compiling.py::test_a_step_that_can_change_its_particle_may_return_a_number`
- Found by: an independent tester

**How it showed.** With `tw::Vec step(const tw::Particle<State>& p, ...)`, the job was done with every particle where it began.

**Cause.** A hole in the fix of guest-46, which looked only for a result that is the particle or its `State`.

**Fix.** A `seed` or `step` is refused, with the right signature, if it returns a `tw::Vec`, or a batch's `tw::Vecs`. So is one that takes a `const` particle and returns anything.

**Cost.** One that sets the position and also returns a `Vec` is refused, since its type is that of one that only returns it. A template's `const` is found only if the rest of its signature is the documented one. A function that can change its particle may still return a number.
