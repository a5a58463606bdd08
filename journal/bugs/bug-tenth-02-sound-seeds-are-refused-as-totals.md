# tenth-02: sound seeds are refused as totals

- Class: other promise
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_a_seed_may_have_a_label_such_as_total`
- Found by: an independent test (tenth)

**How it showed.** Three heights at one mast were refused, if each row had a label such as `total PM`. So was a transect at 1, 2 and 3 degrees east whose `sector` was `all`. 0.11.0 traced them.

Promises: P291, P303.

**Cause.** Since the fix of rest-06, `Totals::is_summary()` in src/job/totals.cpp takes a repeated place for a mean, and a word for the mark of a summary though the rows above have it too.

**Fix.** A word marks no summary if one of the first 100 seeds above has it in that column. A bare `Total` below `total PM` still does. Where all rows are at one place, the heights must differ, and z must be their sum or mean too.

**Cost.** A row of means below seeds at the very same point is one more seed there. A seed that lies at the sum or mean of those above, and is the first with such a label, is still refused: nothing tells it from a summary.
