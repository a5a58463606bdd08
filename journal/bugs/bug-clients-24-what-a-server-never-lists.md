# clients-24: what a web server never lists is not seen

**Closed in 0.9.0.** An index page [must have its closing tag](../whole-series.md), and levels in a store that cannot be listed [need a standard name or a key](../levels-on-evidence.md). A whole page that omits files is taken on trust. The rest is as of 0.8.0.

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_absence.py::test_an_index_that_is_cut_short_may_come_with_a_length`
- Found by: a developer, going through the limits of clients-09 and clients-11

**How it showed.** Hybrid levels pass for pressures if their coefficients have an unusual name on a server with no working index, or are missing from a store's stale consolidated metadata on such a server. Files drop out of a wildcard if the index is cut at the same place twice running, between tags, and nothing shows it: its links are in no list, or in a bare `<ul>` to which a proxy gives a length. Other lists are mended (files-63).

**Cause.** The server's list is all there is to go by. The first and the last case give the same answers as a sound server with fewer files.

**Fix.** None for those two without refusing sound stores. Stale metadata is mended where there is an index (clients-30). Without one, only asking for the usual names is left. But a bucket that may not be listed denies every key that it lacks, so its sound stores would be refused; and if errors are passed over, the answer depends on luck. Consolidate a store after each change, and name files in braces.

**Cost.** None.

**Review.** An independent tester showed that an index which answers 503 or 429 for some seconds at `submit` counts as none, for a store with consolidated metadata. To refuse would cost the sound stores whose folders always answer so.
