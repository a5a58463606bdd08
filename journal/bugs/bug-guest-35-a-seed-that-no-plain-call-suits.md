# guest-35: a `final` physics' `seed` is passed over if it is marked `&&`, or is a mistaken template

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_compiling.py::test_a_mistake_that_no_plain_call_suits_is_refused`
- Found by: a developer, attacking the fix of guest-22

**How it showed.** `void seed(...) &&`, `seed(Particle&&, Random&)`, `template <class S> void seed(Batch<S>&)` and `template <class Real> void
seed(Particle&, Random&)` were never called, with exit 0. So it was with `record`. Without `final` all are refused.

**Cause.** The test of guest-19 called only an lvalue, gave no template arguments, and but for a particle in first place passed only what
converts to the engine's types. From that a template deduces nothing.

**Fix.** It also calls an rvalue, passes those types themselves, and tries a type and a number as the template's argument.

**Cost.** A template that none of these calls suits is guest-36.
