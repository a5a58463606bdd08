# left-06: a union hides a step that does not repeat

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unnoticed_mistakes.py`, `test_a_union_is_compared_by_what_later_steps_make_of_it`
- Found by: a test of what the fix of [rest-02](bug-rest-02-an-optional-hides-a-difference-until-it-is-recorded.md) leaves

**How it showed.** A C++ step put a static counter into a union in its State, from where it reached the records a step later. The job was done, with other records than `reference` gives, against P310 and P2. Without the union it fails.

**Cause.** Nothing says which bytes of a union have a value, so include/tidewright/detail/members.hpp leaves it to be compared by the records.

**Fix.** If a repeated step differs only in such bytes, its State is kept as a twin. It takes that particle's next steps too, for up to 64 of them on that worker, and is compared after each. Both States came from true steps, so a sound physics cannot fail by it.
Comparing the bytes themselves was rejected, since what is unused of a union may hold whatever was on the stack.

**Cost.** Where such bytes do differ, one particle of a worker takes its steps twice. A difference that shows only later is missed, as rare ones are.
