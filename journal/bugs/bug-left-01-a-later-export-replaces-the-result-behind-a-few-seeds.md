# left-01: a later export replaces the result behind a few of its seeds

- Class: lost data
- State: open
- Test: `tests/bugs/left-01-a-later-export-replaces-the-result-behind-a-few-seeds.py`
- Found by: a test of what the fix of [eighth-01](bug-eighth-01-out-replaces-the-result-whose-ends-are-among-the-seeds.md) leaves

**How it showed.** Five particles went on from an earlier result's exact ends, as bare numbers among a thousand new seeds. `job.export` to that result's name replaced it, against P63. With the five alone it refuses.

**Cause.** A job keeps only 64 of its seeds for `Search` (src/export/unnamed_inputs.cpp). Only `tw.trace` compares them all.
