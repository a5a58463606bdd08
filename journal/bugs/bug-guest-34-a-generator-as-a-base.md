# guest-34: a `final` physics with a generator as its private base is refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_compiling.py::test_a_final_type_may_call_a_helper_named_seed_or_record`, `tests/system/test_compiling.py::test_a_generator_in_a_private_base_excuses_no_seed_beside_it`
- Found by: an independent tester of the fixes to workers

**How it showed.** The base had `template <class... A> void seed(A&&...)`, as PCG's generators have. 0.5.0 traced it. The fix of guest-31
caused it.

**Cause.** Such a `seed` can be called with a particle too.

**Fix.** A base whose `seed` can be called with nothing, and is then not `const`, is a generator. Only its `const` members are tested.

**Cost.** In such a base, if it is private, a `seed` for particles that also lacks its `const` is passed over, as in 0.5.0.
