# guest-19: a `final` physics' `seed` is never called

- Class: wrong answer
- State: fixed
- Test: `tests/unit/physics/bad_physics_test.cpp::Submission.RefusesTheSameMistakesInAFinalType`
- Found by: the independent review of C++ physics and security in 0.4.0

**How it showed.** In `struct Smoke final`, a `seed` without `const` was passed over, with exit 0.

**Cause.** The test for the name derives from the type, which `final` forbids.

**Fix.** A final type is refused if its `seed` or `record` has a wrong signature, and its first or second argument can be a State or one
of the engine's types. A private one is guest-22.

**Cost.** See guest-22.

**Review.** An independent review tried sound final types with helpers and members of those names. The first fix refused a helper that took
any object, such as `seed(std::mt19937&)`, which 0.4.0 traced rightly; that is mended.
