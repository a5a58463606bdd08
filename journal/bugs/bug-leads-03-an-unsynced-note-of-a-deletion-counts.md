# leads-03: a note of a deletion that was never synced counts after a restart

- Class: other promise
- State: fixed
- Test: `tests/unit/store/doubt_test.cpp::Doubt.ANoteOfADeletionThatWasNeverSyncedDoesNotCountAfterARestart`
- Found by: a trial of [the leads of 0.11.0](../leads-of-0.11.0.md)

**How it showed.** On a simulated disk only. A node's sync of a note failed, and it was killed. It then read the note from the cache and called it durable, so `delete` could have exited 0 with no note on any disk (P196).

**Cause.** Deeds are synced before they are first read, since [spec-05](bug-spec-05-an-unsynced-deed-counts.md). The file of deletions was not.

**Fix.** It is synced too. If that fails, its notes count only once they have been written again.

**Cost.** One sync at a node's start, if a job was ever deleted.
