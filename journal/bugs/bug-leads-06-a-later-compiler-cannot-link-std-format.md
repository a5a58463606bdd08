# leads-06: with a later g++, a physics that formats a number is refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_compiling.py::test_a_later_compilers_own_library_may_turn_numbers_into_text`
- Found by: a trial of [the leads of 0.11.0](../leads-of-0.11.0.md)

**How it showed.** With g++ 14.4, a physics that used `std::format` was refused for an undefined `fesetround`, which it never named (P266).

**Cause.** Such a physics is [linked again with its compiler's static libstdc++](../an-older-glibc.md#compilers), whose conversions of numbers call on libm. That is left out, so that no physics uses a node's own maths.

**Fix.** The second link has libm, last. The first has already shown that the physics itself needs none of it. With g++ 14.4 the job then gave `reference`'s bytes on two nodes. The test makes g++ 12 pass for a later one.

**Cost.** None.
