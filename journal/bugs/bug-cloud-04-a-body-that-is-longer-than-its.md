# cloud-04: a body that is longer than its range is traced

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_odd_answers.py::test_a_body_that_is_longer_than_its_range_is_not_taken`
- Found by: an independent test (cloud)

**How it showed.** A server repeated the range that was asked for, and sent the whole file. The job had the wind of another time.

**Cause.** Only the range's first byte was read from the header.

**Fix.** Its end is held against Content-Length, and against the body as it comes. If the body runs over, all that was taken from it is asked for again.

**Cost.** None. Such a body with no length, cut off before its excess shows, still looks like a short answer.
