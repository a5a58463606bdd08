# guest-31: a `final` physics' `seed` in a private base is never called

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_compiling.py::test_a_seed_that_nothing_calls_is_no_helper`
- Found by: a developer, attacking the fix of guest-22

**How it showed.** With `struct Smoke final : private Base`, or with two bases that each had one, an inherited `seed` was passed over, with
exit 0. So was a `record`. Without `final` both are refused.

**Cause.** The test called `seed` on the type itself, and such a call is as impossible as if there were none.

**Fix.** The test is made of each base too, as g++ lists them.

**Cost.** A final physics that means to leave its base's `seed` or `record` unused must have its own, as any other must. A generator's is excused (guest-34).
