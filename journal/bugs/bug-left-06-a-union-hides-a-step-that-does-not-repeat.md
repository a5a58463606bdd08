# left-06: a union hides a step that does not repeat

- Class: wrong answer
- State: open
- Test: `tests/bugs/left-06-a-union-hides-a-step-that-does-not-repeat.py`
- Found by: a test of what the fix of [rest-02](bug-rest-02-an-optional-hides-a-difference-until-it-is-recorded.md) leaves

**How it showed.** A C++ step put a static counter into a union in its State, from where it reached the records a step later. The job was done, with other records than `reference` gives, against P310 and P2. Without the union it fails.

**Cause.** Nothing says which bytes of a union have a value, so include/tidewright/detail/members.hpp leaves it to be compared by the records.
