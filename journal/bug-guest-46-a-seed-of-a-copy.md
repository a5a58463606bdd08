# guest-46: a `seed` that takes its particle by value is accepted, and does nothing

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_compiling.py::test_a_seed_that_takes_a_copy_of_its_particle_is_refused`
- Found by: an independent tester

**How it showed.** `void seed(tw::Particle<State> p, tw::Random& random) const` lacked its `&`. The job was done with every mass 0.

**Cause.** It was only asked whether the call compiles. `step` had a check, but for one exact signature, so a static one passed too.

**Fix.** Both are tried with arguments that only a reference can take. One that takes a copy is refused, with the right signature.

**Cost.** A `seed` or `step` that takes a copy is refused even if it changes nothing. A template over `tw::Particle<S>` by value is found only if the rest of its signature is the documented one.
