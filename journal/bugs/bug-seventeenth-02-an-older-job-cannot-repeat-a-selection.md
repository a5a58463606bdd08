# seventeenth-02: an older job cannot repeat the export of a selection

- Class: other promise
- State: open
- Test: `tests/bugs/seventeenth-02-an-older-job-cannot-repeat-a-selection.py`
- Found by: an independent test (seventeenth)

**How it showed.** A job of 0.11.0 had its seeds from a CSV file, or went on from a result. A second `export --time`, `export --where` or `scan -o` to the same name was refused, since "its trajectories lead to this job's seeds". The file was that job's own output. It happens in all three formats, if the selection holds a first record, and is new with the fix of [left-01](bug-left-01-a-later-export-replaces-the-result-behind-a-few-seeds.md).

**Cause.** `check_gave_no_start()` (src/export/starts_among_records.cpp) knows a job's own output only by `tidewright_seeds`, which the exports of older jobs lack. In a selection every record counts as a later one, even those at the file's `tidewright_start`.
