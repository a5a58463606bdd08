# client-09: units of releases and of listed seeds are lost

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_seed_meanings.py`, `test_the_units_of_each_of_several_values_count`
- Found by: an independent test (client)

**How it showed.** A release's height in km was taken in metres if a later one was in metres. So were a rate in kg/day, and a list of arrays as the seeds' z, taken in the job's units.

**Cause.** All releases shared one entry of attributes, `rate` had no units to be held against, and lists were not looked into.

**Fix.** Every distinct set of attributes is handed over and checked, also from lists and rows. A release's `rate` and a grid's edges are checked too.

**Cost.** Such values in other units are refused.
