# link-02: a paused export gutted a later store

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_exports_keep_what_is_there.py::test_a_stalled_export_cannot_touch_a_later_store`
- Found by: an independent test of 0.16.0

**How it showed.** An export was paused while it cleared the earlier store, and a second exited 0. The first woke and deleted the second's chunks. The store opened as complete, with holes and the first job's values.

**Cause.** Deletions and writes went by an old listing, under names that all exports share.

**Fix.** Every write is an upload that a later export aborts before it writes: see [the design](../exports-by-uncompleted-uploads.md). The original script waits for the deletion of a chunk, which no longer happens between stores of one shape, so it gives no verdict. The test is its successor. It holds the first export at each kind of request, and demands more: that the second's objects are unchanged, byte for byte.

**Cost.** See the design.
