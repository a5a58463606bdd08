# rest-08: `out=` may replace the earlier result whose values were passed as bare numbers

- Class: lost data
- State: open
- Test: `tests/bugs/rest-08-out-replaces-a-result-that-gave-bare-numbers.py`, expected to fail
- Found by: an independent test (rest)

**How it showed.** `tw.trace(out=)` replaces the earlier result from which its seeds were taken, if they were passed as bare numbers.

Promises: P63, and exports.md: "never one of the job's own inputs".

**Cause.** numbers do not name their file, and `out=` may replace an earlier export, as when a script is run again (fourth-02).

**Fix.** None yet. The plan is to leave it, unless a way is found to tell this from a script that is run again.
