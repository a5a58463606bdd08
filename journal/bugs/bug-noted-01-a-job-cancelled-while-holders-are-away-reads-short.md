# noted-01: a job that is cancelled while two holders are away reads short, in silence

- Class: wrong answer
- State: fixed
- Test: `tests/sim/stories/stopped_jobs_test.cpp`, `AReadSaysSoIfHoldersWereAwayAsTheJobWasCancelled`
- Found by: an independent test of 0.16.0

**How it showed.** `read` and `export --partial` gave a third fewer records than were stored, with no warning, and the cluster was healthy. On real processes it showed in 1 of 11 runs, so its test is a story.

**Cause.** The record had the share that was in sight at `cancel`, and reads and health took that for all.

**Fix.** Both compare with [the high-water mark](../the-high-water-mark.md).

**Cost.** A paused or queued job that has lost stored legs now counts in `chunks_missing`, and a read of any unfinished job may warn.
