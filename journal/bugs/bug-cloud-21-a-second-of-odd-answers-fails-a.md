# cloud-21: a second of odd answers fails a job

- Class: other promise
- State: fixed
- Test: `tests/system/test_odd_answers.py::test_a_moment_of_odd_answers_is_no_change`
- Found by: an independent test (cloud)

**How it showed.** Untyped notes, or answers without the ETag, counted as a change.

**Cause.** Three answers within 60 ms were believed, and a time's hash was compared with an ETag's.

**Fix.** A time says nothing against an ETag. A change must outlast all tries, and on a node 3 seconds, or 30 if the answer could be a note. Buckets have the same clock as other stores.

**Cost.** A real change is reported that much later.
