# durable-34: a job that is cancelled while a holder is away shows too little for good

- Class: other promise
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Repair.AJobThatEndsWhileItsHoldersAreAwayShowsWhatTheyBringBack`
- Found by: two independent testers, of the core and of the operator's tools

**How it showed.** Two of six nodes were killed, the job was cancelled, and they came back. `read` and `verify` found everything, but `status` had `stored_until` 0 and a third of the steps missing.

**Cause.** The figures of a cancelled or failed job were those of the moment at which it ended, and only `stored_until` could change, downwards.

**Fix.** They come from the chunks, as those of a running job do, once every living node has reported.

**Cost.** None.
