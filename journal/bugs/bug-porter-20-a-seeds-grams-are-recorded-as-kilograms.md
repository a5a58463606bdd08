# porter-20: a seed's grams are recorded as kilograms

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_grams_are_not_recorded_as_kilograms`
- Found by: a lead of an independent test (porter)

**How it showed.** A keyword had no declared units, and `record` gave it in `kg`. An array of 2,000 `g` was recorded as 2,000 kg.

**Cause.** An array's units were compared only with those that its keyword declares.

**Fix.** If the units of an array and of the recorded column of its name are known to differ by a factor, the first seed with a value other than 0 is recorded. If its very number comes back, the job is refused. A physics that converts the value is taken as before.

**Cost.** One more probe, only where such units differ. Units that differ by no known factor, as `K` and `degC` do, are compared only if the keyword declares them.
