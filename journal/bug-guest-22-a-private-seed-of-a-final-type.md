# guest-22: a private `seed` or `record` of a `final` physics is never called

- Class: wrong answer
- State: open
- Test: `tests/system/test_compiling.py::test_a_private_seed_of_a_final_type_is_refused`

**How it showed.** While mending guest-19. With `class Smoke final`, whose `step` is public and whose `seed` is not, every State stays zero,
and the job exits 0. Without `final` it is refused.

**Cause.** To a `requires` expression a private member looks like none. The only test for a bare name derives from the type.

**Fix.** None yet. Calls with any arguments find only public members. Compiling with `-fno-access-control` would change what the library's
traits say of a sound physics, and defining `final` away would break one that uses it as a name.

**Cost.** None.
