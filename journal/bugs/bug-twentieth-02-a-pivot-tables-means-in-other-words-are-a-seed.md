# twentieth-02: a pivot table's means in other words are a seed

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`
- Found by: an independent test (twentieth)

**How it showed.** A last row with the means of the places, labelled `Gesamtergebnis`, `Totale complessivo` or `Eindtotaal`, became a fourth trajectory of three seeds, against P303. The same row is refused as `Grand Total` or `Total général`. It is no regression: 0.11.0 traced them all.

**Cause.** The fix of fifteenth-08 added those words to `sum_words` in src/job/totals.cpp, but not to `mean_words`, which has `total` and `totals`.

**Fix.** `mean_words` has those words too.
