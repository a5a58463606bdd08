# fifteenth-08: a total in other words is traced as a seed

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py::test_a_column_that_would_move_a_seed_is_not_ignored`
- Found by: an independent test (fifteenth)

**How it showed.** A last row with the sums of the places, labelled `Gesamtergebnis`, `Gesamtsumme`, `Totale complessivo` or `Totaal`, became a fourth trajectory of three seeds, against P291 and P303. `Gesamt` and `Summe` are refused. 0.11.0 traced them all.

**Cause.** `sum_words` in src/job/totals.cpp is matched by whole words, so it misses compounds and endings.

**Fix.** The list has those words, and `totales` and `eindtotaal`. Parts of words are not matched, since `sum` and `all` are in many names. A label in any other word counts as none.
