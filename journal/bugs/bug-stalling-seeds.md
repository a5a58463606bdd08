# stalling-seeds: six fresh seeds of the simulator stall

- Class: other promise
- State: open
- Test: `system/test_stalling_seeds.py`
- Found by: an independent review, in 136,460 fresh seeds on three builds of 0.11.0

None gave a wrong record. An independent test (stall) found their causes on 0.11.0.

| `tidewright-sim --seed` | How it showed | Cause |
|---|---|---|
| `955017560 --unequal` | The job stays `running` while no node has particles. | stall-05, after a leap of the clock. |
| `950036285` | The job pauses for good, since no living node seems to have part of its seed file. | stall-04, which is fixed. No seeds were lost. |
| `950080016` | Coordinators keep deposing each other, and `verify` never passes. | The simulator empties every disk, and puts the seeds back on the smaller side of a lasting partition. |
| `1000950006927` | The job pauses for want of its seeds. | The simulator lets two nodes that are cut off for good take the job. |
| `1000930007334` | The same pause. | Bits flip in both copies, on the only two nodes, and the simulator has no sound one to put back. |
| `3000930000029` | It waited in vain for copies to be made. | Spares for some 400 jobs go one at a time, with slow syncs. With a longer limit it passes, at 779 s. |

**Fix.** The first three pass, and the last three are open.

- The first two were the product's faults, stall-05 and stall-04. Seed `950080016` only runs differently by now.
- In `1000950006927` the smaller side of a lasting partition has the seeds, and could finish the job if it were left to lead. It is not: the job pauses, and says why.
- Carrying seeds across the partition made that seed pass, and putting back seeds that were never synced did the same for `1000930007334`. An independent check found that both weakened the trial. They were undone, and both seeds are expected to fail.
- `3000930000029` is [sim-07](bug-sim-07-a-submit-that-is-tried-again-leaves-two-jobs.md). A later seed, `1200019713`, is [sim-06](bug-sim-06-the-only-side-with-room-never-leads.md).
