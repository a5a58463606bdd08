# seventeenth-01: an older job's export replaces the result behind seeds that are 32-bit floats

- Class: lost data
- State: fixed
- Test: `tests/unit/export/older_jobs_test.cpp`; `tests/bugs/seventeenth-01-an-older-jobs-export-replaces-the-result-behind-floats.py`
- Found by: an independent test (seventeenth)

**How it showed.** A job of 0.11.0 started from all of an earlier result's ends, as 32-bit floats or rounded to two decimals. Its export replaced that result, against P63. A new job with the same seeds is refused, and so is the older job with exact ends. Earlier versions replaced it too.

**Cause.** Only `Search` (src/export/unnamed_inputs.cpp) knows such seeds, and it needs `sampled_seeds`, which older jobs lack. `Lot` (src/export/starts_among_records.cpp) has their first records, but no key for a float or for under three decimals.

**Fix.** An older job's sample is taken from its first records, and `Search` judges it as it does a newer job's.

**Cost.** An older job reads another's export once more before it replaces it. All older jobs are judged so, since they do not say whether arrays gave their seeds.

**What is left.** [exports-01](bug-exports-01-an-export-replaces-the-result-behind-a-few-floats.md).
