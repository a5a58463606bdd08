# guest-29: a `final` physics with a helper named `seed` or `record` is refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_compiling.py::test_a_final_type_may_call_a_helper_named_seed_or_record`
- Found by: a developer, attacking the fix of guest-22

**Closed by a contract.** A `final` type that lacks `seed` or `record` says so in `TIDEWRIGHT_PHYSICS`, with `tw::NoSeed` or `tw::NoRecord`, and is refused until it does.
Its members of that name are then helpers. The trial calls and the reading of the compiler's messages are deleted. What follows is the account from before that.

**How it showed.** 0.5.0 refused a final type with a helper such as `template <class R> void seed(R&, int)`, or failed to compile it. 0.4.0
traced it. Since guest-31 such a helper is refused in a private base too.

**Cause.** No signature tells such a helper from a mistaken `seed`, so the test of guest-19 objects to both.

**Fix.** None: rename the helper. A first fix looked in the compiler's assembly for a call of that member, and took one that is called for a
helper. But `step` may call a mistaken `seed` too, which gave wrong answers (guest-33), so it was undone. Defining `final` away would refuse
more helpers, and `-fno-access-control` tells only whether a member can be called, not whether it was meant for the engine.

No fix is possible that brings back no wrong answer. `static void seed(State& s) { s.mass = 1; }`, which `step` calls, is a helper to one
author. To another it is the engine's `seed`, which `step` also uses to release a particle again. The two files are the same, byte for byte, so
whatever accepts the first starts the second's particles at zero. Nor does it help to look at what a template is called with: one that `step`
calls only with a number may also have a branch for a particle. `test_a_mistaken_seed_is_refused_though_step_calls_one` has both. So the
refusal stays, as for a type that is not final, and now says that a helper needs another name.

**Cost.** A helper is refused if its first or second argument can be a State, a `Vec` or another of the engine's types. guest-36 adds the templates
that may take a particle in any place.

0.5.0 traced these too, which stay refused after guest-38, since each has the very signature of a mistake:

- a template whose argument must be given and that takes a particle, such as `template <int k> void record(Particle&, double)`, unless it only
  makes that type from a constant particle. So does one that takes anything by reference, or two of anything;
- a private base with `template <class Q> void seed(Q&&)` that neither has a `seed()` which changes it, nor draws numbers (`result_type` and
  `operator()`), nor is the base of one that draws them.
