# guest-19: a `final` physics' `seed` is never called

- Class: wrong answer
- State: fixed
- Test: `tests/unit/physics/bad_physics_test.cpp::Submission.RefusesTheSameMistakesInAFinalType`

**How it showed.** In `struct Smoke final`, a `seed` without `const` was passed over, with exit 0.

**Cause.** The test for the name derives from the type, which `final` forbids.

**Fix.** A final type is refused if its `seed` or `record` has a wrong signature, and can be called with a particle or any other object
first. What remains is guest-22: C++ gives no way to see a private member of a final type.

**Cost.** None.
