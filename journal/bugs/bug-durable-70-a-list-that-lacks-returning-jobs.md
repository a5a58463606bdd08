# durable-70: `status` leaves out jobs that are coming back, and does not say so

- Class: other promise
- State: fixed
- Test: `tests/unit/control/deeds_test.cpp`, `Deeds.AListThatLacksJobsWhichAreComingBackSaysSo`
- Found by: a review, as a lead; shown by a developer

**How it showed.** After etcd was lost, a node kept restarting. For ten seconds `status` listed no job and no trouble, as if a done job had been forgotten. Asked for by its id, the job was not denied.

**Cause.** The list waits two seconds for jobs that are being restored from their deeds, and was then given as it stood.

**Fix.** Such a list has a `trouble`, which says that some jobs are not listed yet. It cannot know of deeds that no node has reported.

**Cost.** `cluster_healthy` is 0 for that time.
