# seventeenth-02: an older job cannot repeat the export of a selection

- Class: other promise
- State: fixed
- Test: `tests/unit/export/older_jobs_test.cpp`; `tests/system/test_golden.py`, `test_an_old_job_knows_its_own_selection`; `tests/bugs/seventeenth-02-an-older-job-cannot-repeat-a-selection.py`
- Found by: an independent test (seventeenth)

**How it showed.** A job of 0.11.0 had its seeds from a CSV file, or went on from a result. A second `export --time`, `export --where` or `scan -o` to the same name was refused, since "its trajectories lead to this job's seeds". The file was that job's own output. It happens in all three formats, if the selection holds a first record, and is new with the fix of [left-01](bug-left-01-a-later-export-replaces-the-result-behind-a-few-seeds.md).

**Cause.** `check_gave_no_start()` (src/export/starts_among_records.cpp) knows a job's own output only by `tidewright_seeds`, which the exports of older jobs lack. In a selection every record counts as a later one, even those at the file's `tidewright_start`.

**Fix.** An older job's exports have its id as `tidewright_seeds`. For files that an older version wrote, a record at the file's `tidewright_start` counts as a release, in a selection too.
The job's text would not do as a mark: Python gives the same text to jobs whose seeds differ.

**Cost.** A selection that an older version wrote can still be refused, if it shows a later release or a particle at rest. By its places it is the same as a result that the job goes on from. Once it is removed, the new one has the mark.
