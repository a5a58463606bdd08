# air-12: a refusal's advice makes mean rain late

- Class: wrong answer
- State: open
- Test: `tests/bugs/air-12-a-refusals-advice-makes-mean-rain-late.py`
- Found by: an independent test of 0.16.0

**How it showed.** A run on daily mean rates with bounds was refused, with the advice `time_coordinate = "time"`. With that key, half of the first day's rain fell on the second (P373, P511).

**Cause.** `periods_of` marks every mean with bounds as dated by its middle, even where `date_means` has kept its label. `reading_of` then interpolates it.

**Why it is open.** No fix has been tried.
