# left-01: a later export replaces the result behind a few of its seeds

- Class: lost data
- State: fixed
- Test: `tests/system/test_inputs_kept.py`, `test_nor_the_file_that_arrays_have_forgotten`
- Found by: a test of what the fix of [eighth-01](bug-eighth-01-out-replaces-the-result-whose-ends-are-among-the-seeds.md) leaves

**How it showed.** Five particles went on from an earlier result's exact ends, as bare numbers among a thousand new seeds. `job.export` to that result's name replaced it, against P63. With the five alone it refuses.

**Cause.** A job keeps only 64 of its seeds for `Search` (src/export/unnamed_inputs.cpp). Only `tw.trace` compares them all.

The mark by which a run knows its own earlier output was a hash of the same 64. So a job that differed only in other rows replaced the file unread.

**Fix.** The mark is a hash of all the seeds' places. If it differs, `export` and `scan` fetch each trajectory's first record from the nodes, and seek them all among the file's records (src/export/starts_among_records.cpp). The rules are those of `tw.trace`: one start with every digit of a later record's x or y, or all starts equal to later records when rounded.
The stored seeds would be nearer to what was given, but only nodes can fetch them, and jobs of older versions need not have them. If `seed` moves a particle, only the 64 count.

**Cost.** Replacing another run's export reads the job's first records, and that file once more for every four million seeds. It is refused while some of those records are missing, as early in a running job. Jobs have one more field, `seeds_hash`.
