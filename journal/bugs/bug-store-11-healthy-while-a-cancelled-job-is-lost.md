# store-11: healthy while a cancelled job's results have no living copy (also ops-07)

- Class: wrong answer
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Health.CountsWhatACancelledJobHasLost`
- Found by: an independent test (store)

**How it showed.** With two of four nodes away, half of a cancelled job was gone, and no chunk was missing.

**Cause.** Missing chunks were counted only for done jobs.

**Fix.** A cancelled or failed job is expected to have the most of these: the chunks in its record, those that this coordinator has seen, and every leg before one that is stored.

**Cost.** Such a job is never traced again, so after a lasting loss the cluster is unhealthy until it is deleted.
