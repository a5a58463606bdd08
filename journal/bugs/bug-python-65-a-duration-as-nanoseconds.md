# python-65: a `timedelta64` is taken for a count of nanoseconds

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_language.py::test_a_duration_is_not_taken_for_a_count_of_its_units` and `test_a_keyword_does_not_start_at_a_count_of_nanoseconds`, `tests/system/test_python_language.py::test_a_seed_does_not_start_at_a_count_of_nanoseconds`
- Found by: an independent tester

**How it showed.** A parameter was the difference of two of a Dataset's times. With `np.exp(-dt / life)` nothing decayed, and the job was done. Plain Python raises.

**Cause.** `np.timedelta64` is a subclass of `np.integer`, and `float()` takes one in nanoseconds, months or years. For a keyword's default, `item()` did the same, to dates too.

**Fix.** A duration is refused wherever it would become a number of the program, and as a keyword's default. Arithmetic between constants is still numpy's, so `life / np.timedelta64(1, "s")` works.

**Cost.** None.

**Review.** An independent tester found that a duration still became nanoseconds in a column of seeds that holds objects. Such a column is now treated as one of durations is, and so is one with a `datetime64`.
