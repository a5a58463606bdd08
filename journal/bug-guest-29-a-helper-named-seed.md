# guest-29: a `final` physics with a helper named `seed` or `record` is refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_compiling.py::test_a_final_type_may_call_a_helper_named_seed_or_record`, `tests/system/test_compiling.py::test_a_seed_that_nothing_calls_is_no_helper`
- Found by: a developer, attacking the fix of guest-22

**How it showed.** 0.5.0 refused a final type with a helper such as `template <class R> void seed(R&, int)`, or failed to compile it.

**Cause.** No signature tells such a helper from a mistaken `seed`, so the test of guest-19 objected to both.

**Fix.** Only a helper is called. If that test objects, the file is compiled without optimisation, to see whether it calls a member of that
name. If so it is compiled again, with a test that objects only to the engine's own lists of arguments.

**Cost.** Such a physics is compiled three times, and one with a mistaken `seed` twice. Beside a helper that is called, a mistaken `seed` goes
unnoticed if it is a template too, or has an unusual list of arguments.
