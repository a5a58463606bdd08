# science-34: a seed file's whole numbers above 2^53 are rounded

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_going_on.py::test_a_seed_files_whole_numbers_are_exact_or_refused`
- Found by: a developer, trying to break the fix of science-19

**How it showed.** A tag of 2^60 + 1 in a seed file reached a C++ physics as 2^60, with exit 0.

**Cause.** science-19 marked such values only if they came from an earlier job.

**Fix.** A cell that is written as a whole number, and that a double would round, is marked too. The job is refused if its physics takes it up. A Python keyword that is a float is still rounded.

**Cost.** A C++ physics that wants such a number rounded needs it written with a point or an exponent.
