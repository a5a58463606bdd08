# rest-08: `out=` may replace the earlier result whose values were passed as bare numbers

- Class: lost data
- State: fixed
- Test: `tests/system/test_inputs_kept.py`, `test_nor_the_result_that_gave_bare_numbers` and the next
- Found by: an independent test (rest)

**How it showed.** `tw.trace(out=)` replaces the earlier result from which its seeds were taken, if they were passed as bare numbers.

Promises: P63, and exports.md: "never one of the job's own inputs".

**Cause.** numbers do not name their file, and `out=` may replace an earlier export, as when a script is run again (fourth-02).

**Fix.** The file is judged by what it holds. A script that runs again has the earlier export's seeds, or ones unrelated to it. Seeds that were taken from it lie on its trajectories, after the release.
So the job keeps 64 of its seeds, and an export has their hash as `tidewright_seeds`. If the hashes agree, the file is replaced unread. Otherwise its positions are read, and it is spared if:

- a seed is a later record exactly, or a quarter of them are as 32-bit floats, in any order and at any time;
- or all seeds are records, and one is a later record. Only here do round numbers count, since an even wind leads from one to another;
- or most seeds are twenty times nearer to the end of their own row than its release was, as after rounding or jitter.

This holds for NetCDF, Zarr and Parquet, and for later exports too. Refusing whenever the seeds or the start differ was rejected: it stops every script with random seeds.

Seeds that are any other function of the file, such as its mean end, leave no sign: the same numbers could have been typed. Seeds that are its *first* records are a second run, and the new export has them too.

**Cost.** A run with other seeds reads the positions of the export that it replaces. One whose seeds lie on the earlier trajectories for another reason is refused, until the file is removed. A job has up to 1.5 kB more.
