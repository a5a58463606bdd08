# cloud-14: a listing that goes round never ends

- Class: hang or crash
- State: open
- Test: `tests/bugs/cloud-14-listing-that-goes-round-never-ends.py`, expected to fail
- Found by: an independent test (cloud)

**How it showed.** A gateway before a bucket drops `continuation-token`, as a cache that is told to pass on only some parameters does. So every request gets the
first page, with a fresh token. `submit` and `reference` ask for ever, say nothing, and keep every page in memory.

Promises: P99 and P128 (wrong answers cost only time), P52, P14; reading.md, "short or wrong answers".

**Cause.** src/platform/real/objects/web_listing.cpp, list_bucket() stops only if a token equals the one just before. It does not look whether the keys advance.

**Fix.** None yet. The plan is to tell "changed" from "away" by one clock for each object, and bound every wait.
