# fifteenth-08: a total in other words is traced as a seed

- Class: wrong answer
- State: open
- Test: `tests/bugs/fifteenth-08-a-total-in-other-words-is-traced-as-a-seed.py`
- Found by: an independent test (fifteenth)

**How it showed.** A last row with the sums of the places, labelled `Gesamtergebnis`, `Gesamtsumme`, `Totale complessivo` or `Totaal`, became a fourth trajectory of three seeds, against P291 and P303. `Gesamt` and `Summe` are refused. 0.11.0 traced them all.

**Cause.** `sum_words` in src/job/totals.cpp is matched by whole words, so it misses compounds and endings.
