# guest-46: a `seed` that takes its particle by value is accepted, and does nothing

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_compiling.py::test_a_seed_that_takes_a_copy_of_its_particle_is_refused`
- Found by: an independent tester

**How it showed.** `void seed(tw::Particle<State> p, tw::Random& random) const` lacked its `&`. The job was done with every mass 0.

**Cause.** It was only asked whether the call compiles. `step` had a check, but for one exact signature, so a static one passed too.

**Fix.** A `seed` or `step` whose type shows that it takes or returns the particle by value is refused, with the right signature.

**Cost.** It is refused even if it changes nothing, or if it changes its argument and returns a copy too. A template that takes the particle by value is found only if the rest of its signature is the documented one, with `Random` by value or by reference.

**Review.** The first fix tried the functions with a temporary, and with a particle that cannot be copied. An independent tester showed that sound physics then failed to compile: `auto step(auto&& p, ...)` with a trial copy, a generic lambda, a wrapper that forwards, a concept, and an overload for a temporary. A template is now tried only with the particle that it really gets. The tester also found that a function which returns the changed copy did nothing, as in 0.6.0. That is refused too. The cases are in `test_a_sound_function_is_not_taken_for_one_of_a_copy` and `test_a_function_that_returns_a_copy_of_its_particle_is_refused`.

A `seed` or `step` that returned the `State` had its result dropped too. It is refused in the same way, and has cases in the last test. A `State` that is a plain number is not looked for, since a sound function may return a number.
