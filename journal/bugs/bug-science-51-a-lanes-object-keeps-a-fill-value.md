# science-51: a fill value that a lane's object keeps goes unnoticed

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_turns.py::test_a_batch_ends_as_in_the_reference[a-kept-fill-value]`
- Found by: an independent review

**How it showed.** A physics kept a read of the field in a `mutable` member. If that was a fill value, the next particle to use it went on, where `reference` ends it. No release had this.

**Cause.** A step that meets a fill value is taken again, to see that it meets it a second time. After [turns](../steps-in-turns.md) the second call had another object, whose cache was still empty. So it passed, and both objects kept the NaN.

**Fix.** After turns the step is taken again twice.
