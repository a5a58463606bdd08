# clients-13: a Zarr store that is away for a moment at `submit` gets fill values for its chunks

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_a_store_that_is_away_for_a_moment_has_no_absent_chunks`
- Found by: an independent tester of the clients

**How it showed.** The store's folder was away for 0.3 s under its server. The job was done, with a calm for the chunks that had been looked
up meanwhile.

**Cause.** One 404 was believed, and pinned for good.

**Fix.** Whatever seems absent is asked about again after the store has been seen to be there: the wind's chunks until no more turn up, and
documents and the chunks of coordinates once. If the store is still away, or one of the latter turns up, `submit` refuses.

**Cost.** Each absent chunk or document costs `submit` a second request.
