# roll-01: a large State takes over a minute to compile

- Class: other promise
- State: fixed
- Test: `tests/system/test_simple_steps.py::test_clang_is_not_run_for_a_large_state`
- Found by: two independent tests of 0.16.0, the other as edge-05

**How it showed.** With a State of 64 KiB and clang on PATH, `submit` said nothing for 60 to 100 s. Without clang it took 4 s.

**Cause.** Clang printed its syntax tree, with a constant that has an element for each byte of the State, in a time that grew with the square of that.

**Fix.** No tree is printed, and clang is run only for [a closed set of small steps](../a-closed-set-for-clang.md).
