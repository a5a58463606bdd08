# client-06: groups of chunks miss a store that was written in the same second

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_doubtful_winds.py::test_groups_of_chunks_tell_fractions_of_a_second`
- Found by: an independent test (client)

**How it showed.** A job was done on another member's store.

**Cause.** A group hashed only whole seconds, since copies may lose the rest.

**Fix.** Twenty bits of its hash are now for the milliseconds, and count if all its files have a fraction on both sides.

**Cost.** None.
