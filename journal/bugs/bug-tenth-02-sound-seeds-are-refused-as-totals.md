# tenth-02: sound seeds are refused as totals

- Class: other promise
- State: open
- Test: `tests/bugs/tenth-02-sound-seeds-are-refused-as-totals.py`, expected to fail
- Found by: an independent test (tenth)

**How it showed.** Three heights at one mast were refused, if each row had a label such as `total PM`. So was a transect at 1, 2 and 3 degrees east whose `sector` was `all`. 0.11.0 traced them.

Promises: P291, P303.

**Cause.** Since the fix of rest-06, `Totals::is_summary()` in src/job/totals.cpp takes a repeated place for a mean, and a word for the mark of a summary though the rows above have it too.
