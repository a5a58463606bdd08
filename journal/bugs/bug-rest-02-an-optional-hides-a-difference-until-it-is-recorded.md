# rest-02: with a `std::optional` in the State, a step that does not repeat is noticed only if `record` shows the difference at once

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unnoticed_mistakes.py`, `test_even_what_is_not_recorded_is_compared`
- Found by: an independent test (rest)

**How it showed.** With a std::optional in the State, steps that differ when repeated pass, as long as `record` does not show the difference at once.

The physics keeps a static counter, against the rules, which from halfway reaches the recorded mass one step later. The job is done
with other records than `reference` gives. In the control the State lacks the optional, and the job fails as it should.

Promises: P310, P2.

**Cause.** such a State's bytes cannot be compared, so Runner::same_outcome (src/physics/calls/runner.cpp) compares its records (lead-11).

**Fix.** include/tidewright/detail/members.hpp takes such a State apart by structured bindings, and marks the bytes that have a value. Of a `std::optional`, those are its flag, and its value if it has one. `seed` is compared likewise.

C++20 cannot list the members of a union, a class with private ones, or a struct with a base, and only 24 members of each struct are tried. Such a part that holds a union is still compared by its records. Nothing says which bytes of a bare union have a value.

**Cost.** A physics whose State has a base or an anonymous union is compiled a second time, without the bindings, since no `requires` can foresee that error.
