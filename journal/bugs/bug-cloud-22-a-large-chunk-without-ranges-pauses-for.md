# cloud-22: a large chunk without ranges pauses for ever

- Class: hang
- State: fixed
- Test: `tests/system/test_odd_answers.py::test_a_large_chunk_that_comes_without_ranges_is_refused_at_once`
- Found by: an independent test (cloud)

**How it showed.** A shard of 65 MiB was accepted, and no node would read it.

**Cause.** Only a read found that out.

**Fix.** `submit` reads one byte of the largest object, if it has over 64 MiB.

**Cost.** One request for each such array.
