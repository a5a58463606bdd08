# guest-38: a `final` physics is refused for a template that is only a helper

- Class: other promise
- State: fixed
- Test: `tests/system/test_compiling.py::test_a_final_type_may_call_a_helper_named_seed_or_record`, `tests/system/test_compiling.py::test_a_seed_that_nothing_calls_is_no_helper`, `tests/system/test_compiling.py::test_a_mistake_that_no_plain_call_suits_is_refused`
- Found by: an independent tester of the fixes to the core

**How it showed.** 0.5.0 traced a final type with `template <class Out, class In> Out record(In)`, `template <int salt> auto seed(auto)` or `template <class G> G seed(const Particle&)`, or with a private generator that has no plain `seed()` to change it. The fixes of guest-31 and guest-35 refused them. That was never released.

**Cause.** The test gave a template its argument and a particle, which suits whatever takes anything. It knew a generator only by its `seed()`.

**Fix.** That call passes a particle which cannot be copied, so it suits only a reference or a `Particle`. A template that makes its argument's type from a constant particle alone is a helper. A base that draws numbers, or is a base of one that does, is a generator if its `seed` takes any one thing and never two.

**Cost.** In such a private generator, a `seed` that takes the particle alone and also lacks its `const` is passed over, as in 0.5.0. So is a template that needs an argument, lacks the `Random`, and takes the particle as `auto` by value, where it could change nothing. What stays refused is in guest-29.
