# cloud-02: an outage drops the vertical wind of a store with stale metadata

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_is_not_absent.py::test_each_request_fails_in_turn`
- Found by: an independent test (cloud)

**How it showed.** `w` was added after consolidation. Three seconds of 500s for the listing, or for its `.zarray`, left a job with two winds.

**Cause.** `add_by_listing` dropped errors if there was consolidated metadata, and the choice of the wind took that list for whole.

**Fix.** [The description now fails](../unknown-is-not-absent.md) after any error that nobody allowed for. An array that is broken or barred stays in the list, as unreadable. If the consolidated copy is the only list, masks, coefficients and times are asked for by name, and a wind on levels with no vertical one must be named.

**Cost.** About 60 more look-ups whenever such a store is opened, 16 at a time. Newly refused: an unnamed wind on levels, with no vertical one, in a store that cannot be listed. Add `wind = ["u", "v"]`.
