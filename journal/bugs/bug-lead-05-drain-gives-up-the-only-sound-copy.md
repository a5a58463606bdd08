# lead-05: `drain` calls the only sound copy safe to stop

- Class: lost data
- State: fixed
- Test: `tests/sim/stories/rereading_test.cpp`, `Rereading.TheOnlySoundCopyIsNotSafeToStopUntilItHasBeenCopied`
- Found by: an independent test (lead)

**How it showed.** Two of three copies rotted unseen. The third node was drained and destroyed, and the job could not be read.

**Cause.** The drain went by what holders had once reported.

**Fix.** Once the coordinator sees no hindrance, it names the jobs of which the nodes hold anything. The client has the nodes that stay reread their chunks, seeds and deeds, and demands the job's copies of all that the leavers claim. It then asks the coordinator again. The leavers are not asked, since a failing disk is a common reason to drain.

**Cost.** A drain rereads those jobs, one after another. A new `drain` command begins that anew, so a `--timeout` shorter than the rereading never succeeds. `--timeout` may be passed by 5 s.
