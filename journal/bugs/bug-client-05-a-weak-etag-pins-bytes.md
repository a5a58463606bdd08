# client-05: a weak ETag pins bytes

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_odd_answers.py::test_a_weak_etag_does_not_vouch_for_bytes`
- Found by: an independent test (client)

**How it showed.** A file was rewritten during a job, with the same size and weak ETag, and the job was done.

**Cause.** A weak ETag was taken for a strong one.

**Fix.** Its object is sampled, and held to that sample if its time or place differs, within the limits of lead-10. To pin the time would fail mirrors.

**Cost.** Sixteen more requests for each such object.
