# science-39: a seed file's whole numbers beyond 64 bits are rounded

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_going_on.py::test_a_seed_files_whole_numbers_are_exact_or_refused`
- Found by: an independent tester of the fixes to meshes

**How it showed.** A tag of 2^64 + 1 reached a C++ physics as 2^64, with exit 0.

**Cause.** science-34 compared only what fitted 64 bits.

**Fix.** Longer numbers are compared by their digits. Up to 17 digits that are followed by zeros are an amount, and stand for the nearest double, as they always did.

**Cost.** As for science-34.
