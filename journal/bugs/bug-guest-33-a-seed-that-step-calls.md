# guest-33: a `final` physics' mistaken `seed` is passed over if `step` calls any `seed`

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_compiling.py::test_a_mistaken_seed_is_refused_though_step_calls_one`
- Found by: an independent tester of the fixes to workers

**How it showed.** A private `seed`, which `step` also called to release a particle again, was never called by the engine. Every State began
at zero, and the job exited 0. So it was with `record`. The fix of guest-29 caused it, and no release had it.

**Cause.** That fix took a member that is called for a helper.

**Fix.** It is undone.

**Cost.** guest-29 is open again.
