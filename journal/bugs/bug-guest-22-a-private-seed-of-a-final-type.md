# guest-22: a private `seed` or `record` of a `final` physics is never called

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_compiling.py::test_a_private_seed_of_a_final_type_is_refused`, `tests/unit/physics/bad_physics_test.cpp::Submission.RefusesTheSameMistakesInAFinalType`
- Found by: a developer, while mending guest-19

**How it showed.** While mending guest-19. With `class Smoke final`, whose `step` is public and whose `seed` is not, every State stays zero,
and the job exits 0. Without `final` it is refused.

**Cause.** To a `requires` expression a private member looks like none. The only test for a bare name derives from the type.

**Fix.** `TIDEWRIGHT_PHYSICS` makes guest-19's calls in the arguments of an explicit instantiation, where g++ does not check access. So a
private or protected `seed` or `record` is refused like one with a wrong signature. Nothing else is compiled without those checks. The standard
promises this only of the names written there, so the tests must watch later versions of g++.

**Cost.** In a final physics with no proper `seed` or `record`, a helper of that name is refused if it could be one: that is, if its first
or second argument can be a State, a `Vec` or another of the engine's types. That is guest-29.
